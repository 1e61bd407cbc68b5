// The overview: health, traffic, the node map, and the work in progress.

import { createElement as h } from "./dom.js";
import { renderTraffic } from "./traffic.js";
import * as ui from "./widgets.js";

/** Above this count, nodes are drawn as small squares without labels. */
const MAX_LABELLED_NODE_COUNT = 48;
/** The default limit of the status API. */
const MAX_STATUS_BUCKET_COUNT = 100;
const MAX_RANKED_NODE_COUNT = 8;

export function getNodeState(node) {
  if (node.state !== "up") return "down";
  if (node.draining) return node.source_count > 0 ? "draining" : "drained";
  if (node.nearly_full) return "full";
  return node.recovering_count > 0 ? "recovering" : "up";
}

function renderNode(node, isLabelled, peakRate) {
  const state = getNodeState(node);
  const rate = ui.getRequestRate(node);
  const summary = `${ui.formatQuantity(node.source_count, "copy", "copies")}, ${ui.formatBytes(node.byte_count)}, ${ui.formatCount(rate)}/s`;
  return h("a", {
    class: `node ${state}`,
    href: ui.getNodeURL(node.id),
    title: `${node.id}: ${state}, ${summary}`,
    style: `--load: ${Math.round((100 * rate) / peakRate)}%;`,
  }, isLabelled && [h("strong", {}, node.id), h("span", {}, state === "up" ? summary : state)]);
}

function renderNodeMap(nodes) {
  const isLabelled = nodes.length <= MAX_LABELLED_NODE_COUNT;
  const peakRate = Math.max(1, ...nodes.map(ui.getRequestRate));
  const sortedNodes = nodes.toSorted((left, right) => left.id.localeCompare(right.id, "en", { numeric: true }));
  const zones = [...new Set(nodes.map((node) => node.zone))].sort();
  const legend = h("span", { class: "legend" }, ["up", "recovering", "draining", "drained", "full", "down"].map((state) =>
    h("span", {}, h("i", { class: state }), state === "up" ? "up (darker: busier)" : state)));
  return ui.renderPanel("node-map", ["Nodes", legend], h("div", { class: "row" }, zones.map((zone) => {
    const members = sortedNodes.filter((node) => node.zone === zone);
    return h("div", {},
      h("h3", {}, `${zone}: ${members.filter((node) => node.state === "up").length} of ${members.length} up`),
      h("div", { class: isLabelled ? "nodes labelled" : "nodes" }, members.map((node) => renderNode(node, isLabelled, peakRate))));
  })));
}

/** Renders the nodes with the highest getValue. getCells returns the cells that follow a node's name. */
function renderNodeRanking(id, title, nodes, getValue, headings, getCells) {
  const rows = nodes.toSorted((left, right) => getValue(right) - getValue(left)).slice(0, MAX_RANKED_NODE_COUNT)
    .map((node) => [ui.renderNodeLink(node.id), ...getCells(node)]);
  return ui.renderPanel(id, title, ui.renderTable(["Node", ...headings], rows, "No node is up."));
}

const getUsedShare = (node) => (node.disk_total_bytes ? 1 - node.disk_free_bytes / node.disk_total_bytes : 0);

function renderRankings(status, upNodes) {
  return h("div", { class: "row" },
    renderNodeRanking("slowest-nodes", "Slowest nodes", upNodes, (node) => node.traffic.p99_micros, ["p99", "Requests/s"],
      (node) => [ui.formatMicros(node.traffic.p99_micros), ui.formatCount(ui.getRequestRate(node))]),
    renderNodeRanking("fullest-nodes", "Fullest nodes", upNodes, getUsedShare, ["Used", "Free", "Copies"],
      (node) => [ui.formatPercent(getUsedShare(node)), ui.formatBytes(node.disk_free_bytes), ui.formatCount(node.source_count)]),
    ui.renderBusiestBuckets("Busiest buckets", status.busiest_buckets));
}

function renderMoves(status) {
  const rows = [
    ...(status.drains ?? []).map((drain) =>
      [h("span", { class: "nowrap" }, "Drain of ", ui.renderNodeLink(drain.node_id)),
        drain.done ? "drained" : ui.renderWork(drain), ui.renderCancelButton(drain.node_id)]),
    ...(status.rebalance ? [["Rebalance", ui.renderWork(status.rebalance), ""]] : []),
    ...(status.buckets ?? []).filter((bucket) => bucket.move || bucket.splitting_count).map((bucket) => [
      ui.renderBucketLink(bucket.name),
      [bucket.move && [ui.renderProgress(bucket.move_progress ?? 0), " · "], h("span", { class: "muted" }, ui.localizeTimes(bucket.reason))],
      ui.renderAbortButton(bucket.name),
    ]),
  ];
  return ui.renderPanel("moves", `Moves (${ui.formatCount(status.moving_count)}) and splits (${ui.formatCount(status.splitting_count)}) in progress`,
    ui.renderTable(["What", "Progress", ""], rows, status.moving_count || status.splitting_count ? "" : "Nothing is moving."),
    status.buckets?.length >= MAX_STATUS_BUCKET_COUNT &&
      h("p", { class: "muted" }, `Only the ${MAX_STATUS_BUCKET_COUNT} buckets with the worst health are listed. `, h("a", { href: "#/buckets" }, "All buckets")));
}

function renderStandbys(standbys) {
  const rows = standbys.map((standby) => [ui.renderBucketLink(standby.name), standby.state,
    h("span", { class: "nowrap" }, `${standby.lag_seconds.toFixed(1)} s`), standby.origin,
    standby.origin_unfenced ? "The origin has not been fenced, and may still accept writes." : standby.error ?? ""]);
  return ui.renderPanel("standbys", "Standbys of other clusters' buckets", ui.renderTable(["Bucket", "State", "Lag", "Origin", "Error"], rows, ""));
}

function renderProblems(status) {
  const rows = (status.buckets ?? []).filter((bucket) => bucket.health !== "moving").map((bucket) =>
    [ui.renderBucketLink(bucket.name), ui.renderBadge(bucket.health), ui.renderReason(bucket)]);
  return ui.renderPanel("problems", `Buckets that need attention (${ui.formatCount(status.degraded_count + status.waiting_count)})`,
    ui.renderTable(["Bucket", "Health", "Reason"], rows, "Every bucket has all its copies."));
}

export function renderClusterPage(status) {
  const upNodes = status.nodes.filter((node) => node.state === "up");
  const sumBytes = (name) => ui.formatBytes(upNodes.reduce((sum, node) => sum + node[name], 0));
  const drainingCount = status.drains?.filter((drain) => !drain.done).length ?? 0;
  return [
    h("div", { id: "summary", class: "row figures" },
      ui.renderFigure("Health", ui.renderBadge(status.health), status.directory_available ? `as ${status.observed_by} sees it` : "the directory is unavailable"),
      ui.renderFigure("Nodes up", `${ui.formatCount(upNodes.length)} of ${ui.formatCount(status.nodes.length)}`, `${drainingCount} draining`),
      ui.renderFigure("Buckets", ui.formatCount(status.bucket_count),
        `${ui.formatQuantity(status.partition_count, "partition", "partitions")}; ${ui.formatCount(status.degraded_count)} degraded, ${ui.formatCount(status.waiting_count)} waiting`),
      ui.renderFigure("Objects", ui.formatCount(status.object_count), ui.formatBytes(status.byte_count)),
      ui.renderFigure("Disk free", sumBytes("disk_free_bytes"), `of ${sumBytes("disk_total_bytes")} on the nodes that are up`),
      ui.renderFigure("Stale requests", ui.formatPercent(status.stale_share), "name an old config")),
    renderTraffic(),
    renderRankings(status, upNodes),
    renderNodeMap(status.nodes),
    renderMoves(status),
    renderProblems(status),
    ...(status.standbys ? [renderStandbys(status.standbys)] : []),
  ];
}
