// The list of buckets, and one bucket with its partitions and the write windows of one of them.

import { createElement as h } from "./dom.js";
import { renderTimeline } from "./timeline.js";
import * as ui from "./widgets.js";

/** Above this count, a row gives the number of nodes in place of their names. */
const MAX_LISTED_NODE_COUNT = 10;
const SYSTEM_BUCKET_NAME = "_system";

const formatNodes = (nodeIDs) => (nodeIDs.length > MAX_LISTED_NODE_COUNT ? `${nodeIDs.length} nodes` : nodeIDs.join(", "));
const formatContent = (condition) =>
  (condition.count_unknown ? ["unknown", "unknown"] : [ui.formatCount(condition.object_count), ui.formatBytes(condition.byte_count)]);
const formatInterval = ({ start, end }) => `[${JSON.stringify(start)}, ${end ? JSON.stringify(end) : "end"})`;

export function renderBucketListPage(filter, page) {
  const rows = (page.items ?? []).map((bucket) => [ui.renderBucketLink(bucket.name), ui.renderBadge(bucket.health), bucket.version,
    ...formatContent(bucket), ui.formatCount(bucket.request_rate),
    ui.formatCount(bucket.partition_count), formatNodes(bucket.node_ids)]);
  return ui.renderPanel("buckets", filter.node_id ? h("span", {}, "Buckets on ", ui.renderNodeLink(filter.node_id)) : "Buckets",
    h("form", { "data-action": "searchBuckets", "data-subject": filter.node_id },
      ui.renderField("Name contains", h("input", { name: "contains", value: filter.contains })), h("button", {}, "Search")),
    ui.renderTable(["Bucket", "Health", "Version", "Objects", "Size", "Requests/s", "Partitions", "Nodes"], rows, "No bucket matches."),
    page.next_start_after && h("p", {}, h("a", { href: ui.formatPageURL("buckets", { ...filter, start_after: page.next_start_after }) }, "Next page")));
}

function renderPartitions(bucket, selected) {
  const rows = bucket.partitions.map((partition) => [
    partition.id === selected.id ? h("strong", {}, formatInterval(partition))
      : h("a", { href: `${ui.getBucketURL(bucket.name)}/${encodeURIComponent(partition.start)}` }, formatInterval(partition)),
    ui.renderBadge(partition.split?.state === "running" && partition.health === "moving" ? "splitting" : partition.health), partition.version,
    ...formatContent(partition), ui.formatCount(partition.request_rate),
    partition.sources.map((source) => source.node_id).join(", "),
  ]);
  return ui.renderPanel("partitions", "Partitions",
    h("div", { class: "scrolling" }, ui.renderTable(["Keys", "Health", "Version", "Objects", "Size", "Requests/s", "Nodes"], rows)));
}

function renderCopies(sources) {
  const rows = sources.map((source) => [
    ui.renderNodeLink(source.node_id), source.zone,
    [ui.renderBadge(ui.getSourceState(source)),
      source.recovering && ui.renderBadge("recovering"), source.lost && ui.renderBadge("lost"),
      source.copy?.lag && ui.renderBadge("lagging")],
    ...(!source.copy || source.copy.error ? ["", "", "", source.copy?.error] : [
      source.copy.config_version, ui.formatCount(source.copy.object_count), ui.formatBytes(source.copy.byte_count),
      ui.localizeTimes([source.copy.phase, source.copy.wait_reason, source.copy.lag].filter(Boolean).join(": "))]),
  ]);
  return ui.renderTable(["Node", "Zone", "State", "Config", "Objects", "Size", "Activity"], rows);
}

function renderMoveControls(bucket, partition, isSplit) {
  const partitions = [partition, ...bucket.partitions.filter((other) => other.id !== partition.id)];
  const movingPartitions = partitions.filter((candidate) => candidate.move?.state === "running");
  if (movingPartitions.length > 0) {
    return h("div", { id: "move-progress" }, movingPartitions.map((moving) =>
      h("p", {}, isSplit && `${formatInterval(moving)}: `, `From ${moving.move.from} to ${moving.move.to} `, ui.renderProgress(moving.move_progress ?? 0))),
    ui.renderAbortButton(partition.name));
  }
  // A move covers all partitions, and would wait for those that split.
  if (partitions.some((candidate) => candidate.split?.state === "running")) {
    return h("p", { class: "muted" }, "A move can start once the split has ended.");
  }
  return h("form", { id: "move-form", "data-action": "startMove", "data-subject": partition.name },
    ui.renderField(isSplit ? "From (all its copies of the bucket)" : "From",
      h("select", { name: "from", required: "" }, h("option"), partition.sources.map((source) => h("option", {}, source.node_id)))),
    ui.renderField("To (empty: automatic)", h("input", { name: "to" })),
    ui.renderScheduleField(),
    h("button", { class: "primary" }, "Start move"));
}

function renderSplitControls(partition) {
  if (partition.split?.state === "running") {
    // Nobody has counted the keys above the point, so the partition's count is the only bound.
    const copiedCount = Math.min(...partition.split.sources.map((source) => source.copy?.object_count ?? 0));
    return [h("p", { id: "split-progress" }, `The keys from ${JSON.stringify(partition.split.point)} on go to a new partition. `,
      `Its slowest copy has ${ui.formatCount(copiedCount)} of at most ${ui.formatCount(partition.object_count)} objects. `, ui.renderAbortButton(partition.name)),
      renderCopies(partition.split.sources)];
  }
  return h("form", { id: "split-form", "data-action": "startSplit", "data-subject": partition.name },
    ui.renderField(partition.partition_by === "hash" ? "At hash" : "At key", h("input", { name: "key" })),
    ui.renderField("Or into this many partitions", h("input", { name: "parts", type: "number", min: 1 })),
    h("button", { class: "primary" }, "Start split"));
}

function renderHistory(partition) {
  const transfers = [
    ...(partition.moves ?? []).map((move) => ({ ...move, description: `${move.from} to ${move.to}` })),
    ...(partition.splits ?? []).map((split) => ({ ...split, description: `split at ${JSON.stringify(split.point)}` })),
  ].filter((transfer) => transfer.state !== "running").sort((left, right) => Date.parse(right.requested_at) - Date.parse(left.requested_at));
  const rows = transfers.map((transfer) => [
    ui.formatTime(transfer.requested_at), transfer.description, ui.renderBadge(transfer.state),
    ui.formatDuration((Date.parse(transfer.ended_at) - Date.parse(transfer.requested_at)) / 1000),
    transfer.abort_reason ?? `${ui.formatCount(transfer.verified_count)} entries verified, ${ui.formatCount(transfer.gap_count)} gaps`,
  ]);
  return ui.renderPanel("history", "Earlier moves and splits",
    ui.renderTable(["Requested", "What", "Outcome", "Duration", ""], rows, partition.history_error ?? "None."));
}

/** Renders the totals of bucket, and the details of the selected one of its partitions. */
export function renderBucketPage(bucket, partition) {
  const isSplit = bucket.partitions.length > 1;
  return [
    h("h1", {}, bucket.name, " ", ui.renderBadge(bucket.health)),
    h("p", { class: "muted" }, ui.renderReason(bucket)),
    bucket.name !== SYSTEM_BUCKET_NAME && h("p", {}, h("a", { id: "browse", href: ui.formatPageURL("objects", { bucket: bucket.name }) }, "Browse the objects")),
    h("div", { class: "row figures" },
      isSplit ? ui.renderFigure("Partitions", ui.formatCount(bucket.partitions.length), `by ${bucket.partition_by}, ${bucket.status}`)
        : ui.renderFigure("Config version", bucket.version, bucket.status),
      ui.renderFigure("Objects", ...formatContent(bucket)),
      ui.renderFigure("Requests per second", ui.formatCount(bucket.request_rate), `${ui.formatPercent(bucket.stale_share)} name an old config`)),
    isSplit && [renderPartitions(bucket, partition),
      h("h2", { id: "selected-partition" }, `Partition ${formatInterval(partition)} `, h("span", { class: "muted" }, ui.renderReason(partition)))],
    ui.renderPanel("windows", "Write windows", renderTimeline(partition, Date.now())),
    ui.renderPanel("move", "Move", renderMoveControls(bucket, partition, isSplit)),
    ui.renderPanel("split", "Split", renderSplitControls(partition), partition.queued_split_count > 0 &&
      h("p", { id: "queued-splits" }, `Queued splits: ${ui.formatCount(partition.queued_split_count)} `, ui.renderAbortButton(partition.name))),
    ui.renderPanel("copies", "Copies", renderCopies(partition.sources)),
    renderHistory(partition),
  ];
}
