// Formats and elements that several pages share.

import { createElement as h } from "./dom.js";

export const formatCount = (count) => Math.round(count).toLocaleString("en-US");
export const formatQuantity = (count, singular, plural) => `${formatCount(count)} ${count === 1 ? singular : plural}`;
export const formatPercent = (fraction) => `${(100 * fraction).toFixed(1)}%`;
export const formatMicros = (micros) => `${(micros / 1000).toFixed(micros < 10000 ? 2 : 0)} ms`;

export function formatBytes(byteCount) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(byteCount, 1)) / 10), 5);
  return `${(byteCount / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent]}`;
}

export function formatDuration(seconds) {
  if (seconds < 90) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  return seconds < 5400 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** Formats an instant in the browser's time zone, with its date unless that is today. */
export function formatTime(instant) {
  const date = new Date(instant);
  const timeText = date.toLocaleTimeString("en-GB");
  return date.toDateString() === new Date().toDateString() ? timeText : `${date.toLocaleDateString("en-CA")} ${timeText}`;
}

export const getNodeURL = (nodeID) => `#/node/${encodeURIComponent(nodeID)}`;
export const getBucketURL = (name) => `#/bucket/${encodeURIComponent(name)}`;

/** Returns the URL of the page route, with those of parameters that have a value. */
export const formatPageURL = (route, parameters) => `#/${route}?${new URLSearchParams(Object.entries(parameters).filter(([, value]) => value))}`;

export const renderNodeLink = (nodeID) => h("a", { href: getNodeURL(nodeID) }, nodeID);
export const renderBucketLink = (name) => h("a", { href: getBucketURL(name) }, name);
export const renderBadge = (state) => h("span", { class: `badge ${state}` }, state);
export const renderPanel = (id, title, ...content) => h("section", { id, class: "panel" }, h("h2", {}, title), content);
export const renderField = (label, control) => h("label", {}, label, control);
export const renderScheduleField = () => renderField("Switch at (empty: now)", h("input", { name: "at", type: "datetime-local", step: 1 }));

export function renderFigure(label, value, detail) {
  return h("div", { class: "panel figure" }, h("div", { class: "muted" }, label), h("strong", {}, value), h("div", { class: "muted" }, detail));
}

export function renderTable(headings, rows, emptyText) {
  if (rows.length === 0) return h("p", { class: "muted" }, emptyText);
  return h("table", {},
    h("thead", {}, h("tr", {}, headings.map((heading) => h("th", {}, heading)))),
    h("tbody", {}, rows.map((cells) => h("tr", {}, cells.map((cell) => h("td", {}, cell))))));
}

export function renderProgress(fraction) {
  return h("span", { class: "nowrap" }, h("progress", { value: fraction.toFixed(3) }), ` ${Math.floor(100 * fraction)}%`);
}

/** Renders the progress of a drain or a rebalance. */
export function renderWork(work) {
  const doneCount = work.total_count - work.remaining_count;
  return [
    renderProgress(work.total_count ? doneCount / work.total_count : 1),
    h("span", { class: "muted" },
      ` · ${doneCount} of ${work.total_count} moves, ${formatBytes(work.remaining_bytes)} to go`,
      work.seconds_left > 0 && `, about ${formatDuration(work.seconds_left)} left`,
      work.wait_reason && `; ${work.wait_reason}`),
  ];
}

/** Replaces the instants in a text of the server, which are in UTC, by local times. */
export const localizeTimes = (text) => text?.replace(/\d{4}-\d\d-\d\dT[\d:.]+Z/g, (instant) => formatTime(instant));

/** Returns the state of source, unless its copy does not answer. */
export const getSourceState = (source) => (source.state === "active" && source.copy?.error ? "unavailable" : source.state);

/** Returns the requests per second that node serves. */
export const getRequestRate = (node) => (node.state === "up" ? node.traffic.reads_per_second + node.traffic.writes_per_second : 0);

export function renderBusiestBuckets(title, buckets = []) {
  const rows = buckets.map((bucket) => [renderBucketLink(bucket.name), formatCount(bucket.request_rate), formatBytes(bucket.byte_count)]);
  return renderPanel("busiest-buckets", title, renderTable(["Bucket", "Requests/s", "Size"], rows, "There are no buckets."));
}

/** Renders why a bucket waits or is degraded, and the command that ends the wait. */
export const renderReason = (condition) => [localizeTimes(condition.reason), condition.command && [" ", h("code", {}, condition.command)]];

export const renderAbortButton = (name) => h("button", { "data-action": "abortMove", "data-subject": name }, "Abort");
export const renderCancelButton = (nodeID) => h("button", { "data-action": "cancelDrain", "data-subject": nodeID }, "Cancel drain");
