// The list of buckets, and one bucket with its write windows.

import { createElement as h } from "./dom.js";
import { renderTimeline } from "./timeline.js";
import * as ui from "./widgets.js";

export function renderBucketListPage(page) {
  const rows = (page.items ?? []).map((bucket) => [ui.renderBucketLink(bucket.name), ui.renderBadge(bucket.health), bucket.version,
    ui.formatCount(bucket.object_count), ui.formatBytes(bucket.byte_count), ui.formatCount(bucket.request_rate), bucket.node_ids.join(", ")]);
  return ui.renderPanel("buckets", "Buckets",
    h("form", { "data-action": "openBucket" }, ui.renderField("Name", h("input", { name: "name", required: "" })), h("button", {}, "Open")),
    ui.renderTable(["Bucket", "Health", "Version", "Objects", "Size", "Requests/s", "Nodes"], rows, "There are no buckets."),
    page.next_start_after && h("p", {}, h("a", { href: `#/buckets/${encodeURIComponent(page.next_start_after)}` }, "Next page")));
}

function renderCopies(bucket) {
  const rows = bucket.sources.map((source) => [
    ui.renderNodeLink(source.node_id), source.zone,
    [ui.renderBadge(source.state), source.recovering && ui.renderBadge("recovering"), source.lost && ui.renderBadge("lost"),
      source.copy?.lag && ui.renderBadge("lagging")],
    ...(!source.copy || source.copy.error ? ["", "", "", source.copy?.error] : [
      source.copy.config_version, ui.formatCount(source.copy.object_count), ui.formatBytes(source.copy.byte_count),
      [source.copy.phase, source.copy.wait_reason, source.copy.lag].filter(Boolean).join(": ")]),
  ]);
  return ui.renderPanel("copies", "Copies", ui.renderTable(["Node", "Zone", "State", "Config", "Objects", "Size", "Activity"], rows));
}

function renderMoveControls(bucket) {
  if (bucket.move?.state === "running") {
    return h("p", { id: "move-progress" }, `From ${bucket.move.from} to ${bucket.move.to} `,
      ui.renderProgress(bucket.move_progress ?? 0), " ", ui.renderAbortButton(bucket.name));
  }
  return h("form", { id: "move-form", "data-action": "startMove", "data-subject": bucket.name },
    ui.renderField("From", h("select", { name: "from" }, bucket.sources.map((source) => h("option", {}, source.node_id)))),
    ui.renderField("To (empty: automatic)", h("input", { name: "to" })),
    ui.renderScheduleField(),
    h("button", { class: "primary" }, "Start move"));
}

function renderMoveHistory(bucket) {
  const rows = (bucket.moves ?? []).filter((move) => move.state !== "running").reverse().map((move) => [
    ui.formatTime(move.requested_at), move.from, move.to, ui.renderBadge(move.state),
    ui.formatDuration((Date.parse(move.ended_at) - Date.parse(move.requested_at)) / 1000),
    move.abort_reason ?? `${ui.formatCount(move.verified_count)} entries verified, ${ui.formatCount(move.gap_count)} gaps`,
  ]);
  return ui.renderPanel("history", "Earlier moves",
    ui.renderTable(["Requested", "From", "To", "Outcome", "Duration", ""], rows, bucket.history_error ?? "None."));
}

export function renderBucketPage(bucket) {
  return [
    h("h1", {}, bucket.name, " ", ui.renderBadge(bucket.health)),
    h("p", { class: "muted" }, ui.renderReason(bucket)),
    h("div", { class: "row figures" },
      ui.renderFigure("Config version", bucket.version, bucket.status),
      ui.renderFigure("Objects", ui.formatCount(bucket.object_count), ui.formatBytes(bucket.byte_count)),
      ui.renderFigure("Requests per second", ui.formatCount(bucket.request_rate), `${ui.formatPercent(bucket.stale_share)} name an old config`)),
    ui.renderPanel("windows", "Write windows", renderTimeline(bucket, Date.now())),
    ui.renderPanel("move", "Move", renderMoveControls(bucket)),
    renderCopies(bucket),
    renderMoveHistory(bucket),
  ];
}
