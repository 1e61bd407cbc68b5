// One node, and the form that drains it.

import { getNodeState } from "./cluster_page.js";
import { createElement as h } from "./dom.js";
import { sumTraffic } from "./traffic.js";
import * as ui from "./widgets.js";

function renderDrain(nodeID, drain) {
  if (!drain) {
    return h("form", { id: "drain-form", "data-action": "startDrain", "data-subject": nodeID },
      ui.renderScheduleField(), h("button", { class: "primary" }, "Drain node"));
  }
  return h("p", { id: "drain-progress" },
    drain.done ? ["Drained. Before destroying it, run ", h("code", {}, `reelstore node remove ${nodeID}`)] : ui.renderWork(drain),
    " ", ui.renderCancelButton(nodeID));
}

export function renderNodePage(status, nodeID) {
  const node = status.nodes.find((candidate) => candidate.id === nodeID);
  if (!node) return h("h1", {}, `The cluster has no node ${nodeID}`);
  const traffic = sumTraffic([node]);
  return [
    h("h1", {}, node.id, " ", ui.renderBadge(getNodeState(node))),
    h("p", { class: "muted" }, `${node.address} in ${node.zone}`, node.system_source && ", holds the system bucket",
      node.down_since && `, down since ${ui.formatTime(node.down_since)}`),
    h("div", { class: "row figures" },
      ui.renderFigure("Copies", ui.formatCount(node.source_count), `${node.move_count} moving, ${node.recovering_count} recovering, ${node.lagging_count} lagging`),
      ui.renderFigure("Objects", ui.formatCount(node.object_count), ui.formatBytes(node.byte_count)),
      ui.renderFigure("Disk free", ui.formatBytes(node.disk_free_bytes), `of ${ui.formatBytes(node.disk_total_bytes)}`),
      ui.renderFigure("Requests per second", ui.formatCount(ui.getRequestRate(node)), `${ui.formatCount(traffic.errors)} errors`),
      ui.renderFigure("p99 latency", ui.formatMicros(traffic.p99), `median ${ui.formatMicros(traffic.p50)}`)),
    ui.renderBusiestBuckets(["Busiest buckets, by their partitions on this node",
      h("a", { id: "node-buckets", href: ui.formatPageURL("buckets", { node_id: node.id }) }, "All buckets on this node")], status.busiest_buckets),
    ui.renderPanel("drain", "Drain", renderDrain(node.id, status.drains?.find((drain) => drain.node_id === node.id))),
  ];
}
