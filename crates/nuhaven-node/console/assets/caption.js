// The text that a sender has published with a file. It is a reply to the file, so the current state lacks it.

/** @import { Delivery } from "./types.js" */

import { getRecords } from "./api.js";
import { expandContent } from "./compression.js";
import { decodeText, getMediaType } from "./content.js";

const PAGE_REPLY_COUNT = 10;

export class CaptionReader {
  /** @type {string | undefined} */
  text;
  /** @type {string | undefined} */
  #cursor;
  #file;

  /** @param {Delivery} file */
  constructor(file) {
    this.#file = file;
  }

  /** Reads the next replies, and sets `text` at the first plain one of the file's sender. */
  async readReplies() {
    const query = new URLSearchParams({ limit: String(PAGE_REPLY_COUNT) });
    if (this.#cursor) query.set("after", this.#cursor);
    this.#cursor = undefined;
    const { records, endCursor } = await getRecords(`v1/messages/${this.#file.id}/replies?${query}`);
    this.#cursor = records.at(-1)?.cursor ?? endCursor;
    for (const reply of records) {
      if (!("id" in reply) || reply.sender !== this.#file.sender || reply.subject) continue;
      if (getMediaType(reply) === "text/plain") this.text ??= decodeText(await expandContent(reply));
    }
  }
}
