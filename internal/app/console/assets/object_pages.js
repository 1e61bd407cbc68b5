// The objects of a bucket, and one object with its preview.

import { createElement as h } from "./dom.js";
import * as ui from "./widgets.js";

/** A text preview shows this many bytes. */
export const MAX_PREVIEW_BYTES = 65536;

/** Renders links to the bucket and to each directory of path. */
function renderPath(bucket, path) {
  const directories = path.match(/[^/]*\//g) ?? [];
  return h("h1", {}, h("a", { href: ui.formatPageURL("objects", { bucket }) }, bucket), " / ",
    directories.map((directory, index) =>
      h("a", { href: ui.formatPageURL("objects", { bucket, prefix: directories.slice(0, index + 1).join("") }) }, directory)),
    path.slice(path.lastIndexOf("/") + 1));
}

export function renderObjectListPage({ bucket, prefix = "", versions }, page) {
  const rows = (page.items ?? []).map((item) => {
    const name = item.key.slice(prefix.lastIndexOf("/") + 1) || item.key;
    if (item.is_prefix) return [h("a", { href: ui.formatPageURL("objects", { bucket, prefix: item.key, versions }) }, name), "", "", ""];
    return [item.is_marker ? name : h("a", { href: ui.formatPageURL("object", { bucket, key: item.key, version_id: item.version_id }) }, name),
      item.is_marker ? "delete marker" : ui.formatBytes(item.size), ui.formatTime(item.modified_at),
      [item.version_id, item.is_latest && [" ", ui.renderBadge("latest")]]];
  });
  const nextPage = { bucket, prefix, versions, start_after: page.next_start_after, after_version: page.next_after_version };
  return [
    renderPath(bucket, prefix),
    ui.renderPanel("objects", ["Objects", h("a", { href: ui.getBucketURL(bucket) }, "Copies and moves")],
      h("form", { "data-action": "searchObjects", "data-subject": bucket },
        ui.renderField("Keys that start with", h("input", { name: "prefix", value: prefix })),
        ui.renderField("Show", h("select", { name: "versions" },
          h("option", { value: "" }, "current objects"), h("option", { value: "all", selected: versions && "" }, "all versions"))),
        h("button", {}, "Search")),
      ui.renderTable(["Key", "Size", "Modified", versions ? "Version" : ""], rows, "No key matches."),
      page.next_start_after && h("p", {}, h("a", { id: "next-page", href: ui.formatPageURL("objects", nextPage) }, "Next page"))),
  ];
}

function renderPreview({ preview_kind: kind, download_url: url, size, etag }, text) {
  if (kind === "pre") return [h("pre", {}, text), size > MAX_PREVIEW_BYTES && h("p", { class: "muted" }, `These are the first ${ui.formatBytes(MAX_PREVIEW_BYTES)}.`)];
  if (!kind) return h("p", { class: "muted" }, "This content type has no preview.");
  // The ETag makes the element load an object that has been overwritten.
  return h(kind, { src: `${url}&etag=${etag}`, ...(kind === "img" ? { alt: "The object" } : { controls: "" }) });
}

/** Renders one version of an object. text is the start of its body, if its preview is text. */
export function renderObjectPage({ bucket, key, version_id: versionID }, details, text) {
  const rows = [["Size", ui.formatBytes(details.size)], ["Modified", ui.formatTime(details.modified_at)], ["ETag", details.etag],
    ...(versionID ? [["Version", versionID]] : []), ...Object.entries(details.attributes)];
  return [
    renderPath(bucket, key),
    h("p", {}, h("a", { id: "download", href: details.download_url }, "Download"), " · ",
      h("a", { href: ui.formatPageURL("objects", { bucket, prefix: key, versions: "all" }) }, "Versions")),
    ui.renderPanel("preview", "Preview", renderPreview(details, text)),
    ui.renderPanel("metadata", "Metadata", ui.renderTable(["Name", "Value"], rows)),
  ];
}
