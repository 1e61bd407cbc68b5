// The access keys, and the form that creates one.

import { createElement as h } from "./dom.js";
import * as ui from "./widgets.js";

const formatRights = (key) =>
  Object.entries(key.rights).map(([bucket, right]) => `${bucket}: ${right}${key.ended_rights?.includes(bucket) ? " (ended)" : ""}`).join(", ");

/** createdKey is the key that the form has just created, if any. Only that has its secret. */
export function renderKeyPage(keys, createdKey) {
  const rows = keys.map((key) => [h("code", {}, key.access_key), key.description, formatRights(key), key.created_at && ui.formatTime(key.created_at),
    h("button", { "data-action": "revokeKey", "data-subject": key.access_key }, "Revoke")]);
  return [
    ui.renderPanel("new-key", "New access key",
      h("form", { "data-action": "createKey" },
        ui.renderField("Description", h("input", { name: "description" })),
        ui.renderField("Buckets (with commas, or * for all)", h("input", { name: "buckets", required: "" })),
        ui.renderField("Right", h("select", { name: "right" }, ["read", "write", "admin"].map((right) => h("option", {}, right)))),
        h("button", { class: "primary" }, "Create key")),
      createdKey && h("p", { id: "created-key" }, "Access key ", h("code", {}, createdKey.access_key), " has the secret key ",
        h("code", {}, createdKey.secret_key), ". Save it now: it is not shown again.")),
    ui.renderPanel("keys", "Access keys", ui.renderTable(["Access key", "Description", "Rights", "Created", ""], rows, "There are no keys.")),
  ];
}
