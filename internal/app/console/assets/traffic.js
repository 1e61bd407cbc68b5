// Draws the recent request rates and latencies.

import { createElement as h } from "./dom.js";
import { formatCount, formatMicros } from "./widgets.js";

const SAMPLE_COUNT = 90;

/** Sums the traffic of the nodes that are up. Quantiles cannot be summed: p50 is their weighted mean, p99 the worst. */
export function sumTraffic(nodes) {
  const total = { reads: 0, writes: 0, errors: 0, p50: 0, p99: 0 };
  for (const { traffic } of nodes.filter((node) => node.state === "up")) {
    total.reads += traffic.reads_per_second;
    total.writes += traffic.writes_per_second;
    total.errors += traffic.errors_per_second;
    total.p50 += traffic.p50_micros * (traffic.reads_per_second + traffic.writes_per_second);
    total.p99 = Math.max(total.p99, traffic.p99_micros);
  }
  total.p50 /= total.reads + total.writes || 1;
  return total;
}

const samples = [];

export function recordTraffic(status) {
  if (samples.at(-1)?.observedAt === status.observed_at) return;
  samples.push({ observedAt: status.observed_at, ...sumTraffic(status.nodes) });
  if (samples.length > SAMPLE_COUNT) samples.shift();
}

function renderChart(id, title, formatValue, labels) {
  const names = Object.keys(labels);
  const peak = Math.max(1, ...samples.flatMap((sample) => names.map((name) => sample[name])));
  const listPoints = (name) => samples.map((sample, index) =>
    `${SAMPLE_COUNT - samples.length + index},${(99 - (98 * sample[name]) / peak).toFixed(1)}`).join(" ");
  return h("section", { id, class: "panel" },
    h("h2", {}, title, h("span", { class: "legend" }, names.map((name, index) =>
      h("span", {}, h("i", { class: `series-${index}` }), `${labels[name]} ${formatValue(samples.at(-1)[name])}`)))),
    h("div", { class: "chart" },
      h("span", { class: "muted" }, formatValue(peak)),
      h("svg", { viewBox: `0 0 ${SAMPLE_COUNT - 1} 100`, preserveAspectRatio: "none", role: "img", "aria-label": title },
        names.map((name, index) => h("polyline", { class: `series-${index}`, points: listPoints(name) })))));
}

export function renderTraffic() {
  return h("div", { class: "row" },
    renderChart("rates", "Requests per second", formatCount, { reads: "reads", writes: "writes", errors: "errors" }),
    renderChart("latency", "Latency at the servers", formatMicros, { p50: "median", p99: "worst node's p99" }));
}
