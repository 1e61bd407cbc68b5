// Routing, polling, login and the operator's actions.

import { renderBucketListPage, renderBucketPage } from "./bucket_page.js";
import { renderClusterPage } from "./cluster_page.js";
import { createElement as h, patchChildren } from "./dom.js";
import { renderKeyPage } from "./key_page.js";
import { renderNodePage } from "./node_page.js";
import { MAX_PREVIEW_BYTES, renderObjectListPage, renderObjectPage } from "./object_pages.js";
import { recordTraffic } from "./traffic.js";
import { formatPageURL, formatTime, renderField } from "./widgets.js";

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 30000;
/** A refresh that takes longer marks the page as stale. */
const STALE_TIMEOUT_MS = 3000;

/** Sends a GET, or a POST if body is given, and returns the reply. A refused token ends the session. */
async function callAPI(path, body, signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS)) {
  const response = await fetch(`api/${path}`, {
    method: body ? "POST" : "GET",
    headers: { "Content-Type": "application/json", "X-Reelstore-Session": sessionStorage.getItem("token") ?? "" },
    body: body && JSON.stringify(body),
    signal,
  });
  if (response.status === 401) sessionStorage.removeItem("token");
  const reply = await response.json();
  if (!response.ok) throw new Error(reply.error);
  return reply;
}

let pendingChangeCount = 0;

function addPendingChanges(count) {
  pendingChangeCount += count;
  document.getElementById("action-progress").hidden = pendingChangeCount === 0;
}

/** Is callAPI without a timeout, which would end a change halfway. A move waits for as long as a split takes. */
function requestChange(path, body) {
  addPendingChanges(1);
  return callAPI(path, body, null).finally(() => addPendingChanges(-1));
}

function renderLoginPage() {
  return h("form", { id: "login", class: "panel", "data-action": "logIn" },
    h("h2", {}, "Log in with an admin key"),
    renderField("Access key", h("input", { name: "access_key", autocomplete: "username", required: "" })),
    renderField("Secret key", h("input", { name: "secret_key", type: "password", autocomplete: "current-password", required: "" })),
    h("button", { class: "primary" }, "Log in"));
}

async function loadBucketPage(name, startAt) {
  const partition = await callAPI(`bucket?${new URLSearchParams({ name, start_at: startAt })}`);
  const isWhole = !partition.start && !partition.end;
  return renderBucketPage(isWhole ? partition : await callAPI(`partitions?${new URLSearchParams({ name })}`), partition.partitions[0]);
}

async function loadObjectPage(name) {
  const details = await callAPI(`object?${new URLSearchParams(name)}`);
  if (details.preview_kind !== "pre" || details.size === 0) return renderObjectPage(name, details, "");
  const response = await fetch(details.download_url, { headers: { Range: `bytes=0-${MAX_PREVIEW_BYTES - 1}` }, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`the preview has HTTP status ${response.status}`);
  return renderObjectPage(name, details, await response.text());
}

/** The key that the page has created, with its secret. A navigation or a login discards it. */
let createdKey;

async function loadPage() {
  if (!sessionStorage.getItem("token")) return renderLoginPage();
  const [path, query = ""] = location.hash.split("?");
  const [, route, subject = "", startAt = ""] = path.split("/").map(decodeURIComponent);
  const parameters = Object.fromEntries(new URLSearchParams(query));
  if (route === "buckets") return renderBucketListPage(parameters, await callAPI(`buckets?${query}`));
  if (route === "objects") return renderObjectListPage(parameters, await callAPI(`objects?${query}`));
  if (route === "object") return loadObjectPage(parameters);
  if (route === "keys") return renderKeyPage(await callAPI("keys"), createdKey);
  if (route === "bucket") return loadBucketPage(subject, startAt);
  const status = await callAPI(`status?${new URLSearchParams({ node_id: subject })}`);
  recordTraffic(status);
  return route === "node" ? renderNodePage(status, subject) : renderClusterPage(status);
}

function showError(id, message) {
  Object.assign(document.getElementById(id), { textContent: message, hidden: !message });
}

function setStaleReason(message) {
  document.getElementById("page").classList.toggle("stale", Boolean(message));
  showError("refresh-error", message);
}

let refreshTimer;
let refreshCount = 0;

async function refreshPage() {
  clearTimeout(refreshTimer);
  const refreshNumber = ++refreshCount;
  refreshTimer = setTimeout(setStaleReason, STALE_TIMEOUT_MS, `This page is out of date: the node has not answered for ${STALE_TIMEOUT_MS / 1000} s.`);
  const { content, error } = await loadPage().then((content) => ({ content }), (error) => ({ error }));
  if (refreshNumber !== refreshCount) return; // A navigation or an action has started a newer refresh.
  clearTimeout(refreshTimer);
  if (!error) patchChildren(document.getElementById("page"), h("main", {}, content));
  setStaleReason(error ? `Cannot load this page: ${error.message}` : "");
  document.getElementById("navigation").hidden = !sessionStorage.getItem("token");
  refreshTimer = setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

const parseSchedule = (text) => (text ? new Date(text).toISOString() : undefined);

/** Asks first if the switch time has passed, because the move would then switch at once. */
const confirmSchedule = (text) =>
  !text || new Date(text) > Date.now() || confirm(`${formatTime(text)} is in the past. Switch as soon as the data has been copied?`);

/** Each action receives the data-subject of its button or form, and the form's fields. */
const actions = {
  async logIn(_, fields) {
    createdKey = undefined;
    sessionStorage.setItem("token", (await callAPI("login", fields)).token);
  },
  logOut: () => callAPI("logout", {}).finally(() => sessionStorage.removeItem("token")),
  searchBuckets: (nodeID, { contains }) => location.assign(formatPageURL("buckets", { contains, node_id: nodeID })),
  searchObjects: (bucket, fields) => location.assign(formatPageURL("objects", { bucket, ...fields })),
  async createKey(_, { description, buckets, right }) {
    const rights = Object.fromEntries(buckets.split(",").map((bucket) => [bucket.trim(), right]));
    createdKey = await requestChange("create-key", { description, rights });
  },
  revokeKey: (accessKey) => confirm(`Revoke ${accessKey}? Its clients fail at once.`) && requestChange("revoke-key", { access_key: accessKey }),
  startMove: (name, { from, to, at }) => confirmSchedule(at) && requestChange("move", { name, from, to, at: parseSchedule(at) }),
  startSplit: (name, { key, parts }) =>
    confirm(`Split ${name}? Partitions do not merge again.`) && requestChange("split", { name, key, parts: Number(parts) }),
  abortMove: (name) => confirm(`Abort all moves and splits of ${name}?`) && requestChange("abort-move", { name }),
  startDrain: (nodeID, { at }) =>
    confirmSchedule(at) && confirm(`Move every copy off ${nodeID}?`) && requestChange("drain", { node_id: nodeID, at: parseSchedule(at) }),
  cancelDrain: (nodeID) => confirm(`Cancel the drain of ${nodeID}?`) && requestChange("drain", { node_id: nodeID, cancel: true }),
};

async function runAction({ action, subject }, fields) {
  try {
    await actions[action](subject, fields);
    showError("action-error", "");
  } catch (error) {
    showError("action-error", error.message);
  }
  refreshPage();
}

document.addEventListener("submit", (event) => {
  event.preventDefault();
  // White space is significant in an object key.
  const fields = [...new FormData(event.target)].map(([name, value]) => [name, ["key", "prefix"].includes(name) ? value : value.trim()]);
  runAction(event.target.dataset, Object.fromEntries(fields));
});
document.addEventListener("click", (event) => {
  if (event.target.matches("button[data-action]")) runAction(event.target.dataset);
});
window.addEventListener("hashchange", () => {
  document.getElementById("page").replaceChildren();
  createdKey = undefined;
  showError("action-error", "");
  refreshPage();
});
refreshPage();
