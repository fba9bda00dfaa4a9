// Payloads with `payload_encoding` gzip. A record stays compressed, because 1 KiB of it can hold 1 MiB.

/** @import { Content } from "./types.js" */

import { decodeBytes, encodeBase64 } from "./content.js";

export const MAX_PAYLOAD_SIZE = 65536;
export const MAX_EXPANDED_SIZE = 1024 * 1024;
/** A browser expands a whole chunk at once, and gzip expands by a factor of at most 1,032. */
const INPUT_CHUNK_SIZE = 1024;

/**
 * Returns `content` with its expanded payload. Throws if that is malformed or exceeds `MAX_EXPANDED_SIZE`.
 * @template {Content} T
 * @param {T} content
 * @returns {Promise<T>}
 */
export async function expandContent(content) {
  if (!content.payload_encoding) return content;
  const [input, output] = [decodeBytes(content), new Uint8Array(MAX_EXPANDED_SIZE)];
  let [offset, size] = [0, 0];
  const source = new ReadableStream({
    pull: (controller) =>
      offset < input.length
        ? controller.enqueue(input.slice(offset, (offset += INPUT_CHUNK_SIZE)))
        : controller.close(),
  });
  const sink = new WritableStream({
    write(/** @type {Uint8Array} */ chunk) {
      if (size + chunk.length > MAX_EXPANDED_SIZE) throw new RangeError(`it exceeds ${MAX_EXPANDED_SIZE} bytes`);
      output.set(chunk, size);
      size += chunk.length;
    },
  });
  await source.pipeThrough(new DecompressionStream("gzip")).pipeTo(sink);
  return { ...content, payload_encoding: undefined, size, payload: encodeBase64(output.subarray(0, size)) };
}

/**
 * Returns `content`, compressed if only that makes it fit `MAX_PAYLOAD_SIZE`.
 * @template {Content} T
 * @param {T} content
 * @returns {Promise<T>}
 */
export async function compressIfOversized(content) {
  if (content.size <= MAX_PAYLOAD_SIZE || content.size > MAX_EXPANDED_SIZE) return content;
  const stream = new Blob([decodeBytes(content)]).stream().pipeThrough(new CompressionStream("gzip"));
  const bytes = new Uint8Array(await new Response(stream).arrayBuffer());
  if (bytes.length > MAX_PAYLOAD_SIZE) return content;
  return { ...content, payload_encoding: "gzip", size: bytes.length, payload: encodeBase64(bytes) };
}

/**
 * @param {string} noun
 * @param {number} size
 */
export function describeOversize(noun, size) {
  const reason =
    size > MAX_EXPANDED_SIZE ? `, and that of ${MAX_EXPANDED_SIZE} before compression` : ", even compressed";
  return `The ${noun} is too large: ${size} bytes exceed the limit of ${MAX_PAYLOAD_SIZE}${reason}.`;
}
