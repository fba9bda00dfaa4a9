// Detects a draft that the node would save, but that would not change the current state as its author expects.

/** @import { Attributes, OutboxEntry, Status } from "./types.js" */

import { ApiError, getJson, hasPassed } from "./api.js";
import { GEOJSON_MEDIA_TYPE, getMediaType } from "./content.js";
import { findEntries } from "./entries.js";

/**
 * Throws an ApiError if `attributes` must not be published, and otherwise returns warnings.
 * @param {Attributes} attributes
 */
export async function checkAttributes({ subject, cancel, expires }) {
  if (!cancel && hasPassed(expires)) throw createRefusal('"Valid until" is in the past. To end a subject, cancel it.');
  if (!cancel || !subject) return [];
  // An update moves from the outbox to the state, so this order cannot miss it.
  /** @type {[{ outbox: OutboxEntry[] }, Status]} */
  const [{ outbox }, { name }] = await Promise.all([getJson("v1/outbox"), getJson("v1/status")]);
  if (outbox.some((entry) => entry.subject === subject && entry.state !== "failed")) return [];
  const [result] = await findEntries([{ sender: name, subject }]);
  if (result?.entry) return [];
  const cause = `${name} has no current update with the subject "${subject}"`;
  if (!result?.isCertain) return [`this may cancel nothing, because ${cause} in this node's incomplete state`];
  throw createRefusal(`${cause}. Check its spelling. Only the member that has published an update can cancel it.`);
}

/**
 * Returns warnings about the attributes that the node has derived from a file.
 * @param {OutboxEntry} file As the node has accepted it.
 * @param {Attributes} stated
 */
export function checkAcceptedFile(file, stated) {
  const isMap = getMediaType(file) === GEOJSON_MEDIA_TYPE;
  return [
    isMap && !file.subject && "this map has no subject, so it is not in the current state. Publish it again with one",
    isMap &&
      !stated.bbox &&
      file.bbox?.[0] === -180 &&
      file.bbox[2] === 180 &&
      "this map spans every longitude. A shape across the antimeridian must be cut there",
    !file.cancel && hasPassed(file.expires) && "this alert has already expired, so it is not in the current state",
  ].flatMap((warning) => warning || []);
}

/** @param {string} detail */
function createRefusal(detail) {
  return new ApiError({ status: 400, code: "invalid_parameter", detail });
}
