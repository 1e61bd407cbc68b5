// Draws the write windows of a bucket's present and former sources on a time axis.

import { createElement as h } from "./dom.js";
import { formatTime, getSourceState, renderNodeLink } from "./widgets.js";

const TICK_COUNT = 5;
const MAX_FORMER_WINDOW_COUNT = 5;

function createWindow(source, state) {
  const start = Date.parse(source.write_from);
  const end = source.write_until ? Date.parse(source.write_until) : Infinity;
  const label = end < Infinity ? `${state}: ${formatTime(start)} to ${formatTime(end)}` : `${state}: from ${formatTime(start)}`;
  return { nodeID: source.node_id, state, start, end, label };
}

/** Returns the windows of the sources that committed moves removed, and then those of the current config. */
function listWindows(bucket) {
  const configs = [...(bucket.history ?? []).filter((config) => config.version < bucket.version), bucket];
  const formerWindows = configs.slice(0, -1).flatMap((config, index) => (config.sources ?? [])
    .filter((source) => source.state === "leaving" && !configs[index + 1].sources?.some((next) => next.node_id === source.node_id))
    .map((source) => createWindow(source, "removed")));
  return [...formerWindows.slice(-MAX_FORMER_WINDOW_COUNT), ...bucket.sources.map((source) => createWindow(source, getSourceState(source)))];
}

/** Returns an interval around now and every switch. Windows that opened at the bucket's creation may start before it. */
function computeAxis(windows, createdAt, now) {
  const switches = windows.flatMap(({ start, end }) => [start, end]).filter((instant) => instant > createdAt + 1 && instant < Infinity);
  const first = Math.min(now, ...(switches.length ? switches : [createdAt]));
  const last = Math.max(now, ...switches);
  const margin = Math.max((last - first) / 4, 5000);
  return { start: first - margin, end: last + margin };
}

export function renderTimeline(bucket, now) {
  const windows = listWindows(bucket);
  const axis = computeAxis(windows, Date.parse(bucket.created_at), now);
  const getOffset = (instant) => `${(100 * Math.min(Math.max((instant - axis.start) / (axis.end - axis.start), 0), 1)).toFixed(2)}%`;
  const ticks = Array.from({ length: TICK_COUNT }, (_, index) => axis.start + ((index + 0.5) * (axis.end - axis.start)) / TICK_COUNT);
  return h("div", { class: "timeline" },
    windows.map(({ nodeID, state, start, end, label }) => [
      h("span", {}, renderNodeLink(nodeID)),
      h("div", { class: "track" },
        h("div", { class: `window ${state}`, title: label, style: `left: ${getOffset(start)}; right: calc(100% - ${getOffset(end)});` }, label),
        h("div", { class: "now", style: `left: ${getOffset(now)};` })),
    ]),
    h("span"),
    h("div", { class: "axis muted" },
      ticks.map((tick) => h("span", { style: `left: ${getOffset(tick)};` }, formatTime(tick))),
      h("b", { style: `left: ${getOffset(now)};` }, "now")));
}
