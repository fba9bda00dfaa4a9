// Content types, charsets and file extensions of payloads.

/** @import { Content } from "./types.js" */

import { parseRootName } from "./markup.js";

export const CAP_MEDIA_TYPE = "application/cap+xml";
export const GEOJSON_MEDIA_TYPE = "application/geo+json";
/** Only these extensions are given to downloads, so that a sender cannot choose an executable one. */
const MEDIA_TYPES_BY_EXTENSION = new Map(
  Object.entries({
    avif: "image/avif",
    cap: CAP_MEDIA_TYPE,
    csv: "text/csv",
    docx: "application/vnd.openxmlformats-officedocument.wordprocessingml.document",
    geojson: GEOJSON_MEDIA_TYPE,
    gif: "image/gif",
    gml: "application/gml+xml",
    gpkg: "application/geopackage+sqlite3",
    gpx: "application/gpx+xml",
    gz: "application/gzip",
    heic: "image/heic",
    ics: "text/calendar",
    jpg: "image/jpeg",
    json: "application/json",
    kml: "application/vnd.google-earth.kml+xml",
    kmz: "application/vnd.google-earth.kmz",
    m4a: "audio/mp4",
    md: "text/markdown",
    mp3: "audio/mpeg",
    mp4: "video/mp4",
    ods: "application/vnd.oasis.opendocument.spreadsheet",
    odt: "application/vnd.oasis.opendocument.text",
    ogg: "audio/ogg",
    pdf: "application/pdf",
    png: "image/png",
    svg: "image/svg+xml",
    tif: "image/tiff",
    tsv: "text/tab-separated-values",
    vcf: "text/vcard",
    wav: "audio/wav",
    webp: "image/webp",
    xlsx: "application/vnd.openxmlformats-officedocument.spreadsheetml.sheet",
    xml: "application/xml",
    zip: "application/zip",
  }),
);
const IMAGE_TYPE = /^image\/(avif|gif|jpeg|png|svg\+xml|webp)$/;
const STRUCTURED_TEXT_TYPE = /[/+](json|xml)$/;
const CAP_NAMESPACE = /^(urn:oasis:names:tc:emergency:cap:|http:\/\/www\.incident\.com\/cap\/)\d/;
/** A declaration that is readable as ASCII is not in UTF-16, whatever it says. */
const XML_ENCODING = /^<\?xml\s[^>]*?encoding\s*=\s*["'](?!utf-16)([\w.:-]+)/i;
const BYTE_ORDER_MARKS = Object.entries({ "utf-8": "\xef\xbb\xbf", "utf-16le": "\xff\xfe", "utf-16be": "\xfe\xff" });

/**
 * Returns the media type of the file's extension. A CAP alert is recognized by its root element.
 * @param {File} file
 * @param {string} payload The file's content in Base64.
 */
export function getFileType(file, payload) {
  const extension = file.name.split(".").at(-1)?.toLowerCase() ?? "";
  const content_type = MEDIA_TYPES_BY_EXTENSION.get(extension) ?? (file.type || "application/octet-stream");
  const text = decodeText({ content_type, size: file.size, payload })?.trimStart();
  const root = text?.startsWith("<") ? parseRootName(text) : undefined;
  return root?.localName === "alert" && CAP_NAMESPACE.test(root.namespace) ? CAP_MEDIA_TYPE : content_type;
}

/** @param {Content} content */
export function getFileExtension(content) {
  const mediaType = getMediaType(content);
  return (
    [...MEDIA_TYPES_BY_EXTENSION].find(([, type]) => type === mediaType)?.[0] ??
    STRUCTURED_TEXT_TYPE.exec(mediaType)?.[1] ??
    (mediaType.startsWith("text/") ? "txt" : "bin")
  );
}

/**
 * Returns the last component of the sender's file name, with an extension that is safe to open.
 * @param {Content} content
 * @param {string} defaultStem
 */
export function getFileName(content, defaultStem) {
  const name = content.file_name?.replace(/.*[/\\]|\p{Cf}/gsu, "").replace(/^[.\s]+/, "") || defaultStem;
  const [extension, safeExtension] = [/\.(\w+)$/.exec(name)?.[1]?.toLowerCase() ?? "", getFileExtension(content)];
  return extension === safeExtension || MEDIA_TYPES_BY_EXTENSION.has(extension) ? name : `${name}.${safeExtension}`;
}

/**
 * Returns the content type in lower case, without parameters.
 * @param {Content} content
 */
export function getMediaType(content) {
  return content.content_type.replace(/;.*/, "").trim().toLowerCase();
}

/** @param {Content} content */
export function isImage(content) {
  return IMAGE_TYPE.test(getMediaType(content));
}

/** @param {Content} content */
export function decodeBytes(content) {
  const binary = atob(content.payload);
  const bytes = new Uint8Array(binary.length);
  for (let index = 0; index < bytes.length; index++) bytes[index] = binary.charCodeAt(index);
  return bytes;
}

/** @param {Uint8Array} bytes */
export function encodeBase64(bytes) {
  // The number of a call's arguments is limited.
  const chunkSize = 8192;
  let binary = "";
  for (let offset = 0; offset < bytes.length; offset += chunkSize)
    binary += Reflect.apply(String.fromCharCode, undefined, bytes.subarray(offset, offset + chunkSize));
  return btoa(binary);
}

/**
 * @param {string} text
 * @returns {Content}
 */
export function encodeText(text) {
  const bytes = new TextEncoder().encode(text);
  return { content_type: "text/plain; charset=utf-8", size: bytes.length, payload: encodeBase64(bytes) };
}

/**
 * Decodes the payload in its declared charset, by default UTF-8. Returns undefined for binary or compressed data.
 * @param {Content} content
 */
export function decodeText(content) {
  if (content.payload_encoding) return undefined;
  const mediaType = getMediaType(content);
  const isTextType = mediaType.startsWith("text/") || STRUCTURED_TEXT_TYPE.test(mediaType);
  try {
    const text = createDecoder(findCharset(content), !isTextType).decode(decodeBytes(content));
    return text.includes("\0") ? undefined : text;
  } catch {
    return undefined;
  }
}

/**
 * With a charset that the browser lacks, only valid UTF-8 is text.
 * @param {string | undefined} charset
 * @param {boolean} fatal
 */
function createDecoder(charset, fatal) {
  try {
    return new TextDecoder(charset, { fatal });
  } catch {
    return new TextDecoder("utf-8", { fatal: true });
  }
}

/**
 * A byte order mark overrides the content type's parameter, which overrides an XML declaration.
 * @param {Content} content
 */
function findCharset({ content_type, payload }) {
  const binary = atob(payload);
  return (
    BYTE_ORDER_MARKS.find(([, mark]) => binary.startsWith(mark))?.[0] ??
    /;\s*charset="?([^";]+)/i.exec(content_type)?.[1] ??
    findXmlEncoding(binary)
  );
}

/**
 * Returns undefined unless an XML declaration names an encoding that this browser supports.
 * @param {string} binary
 */
function findXmlEncoding(binary) {
  const label = XML_ENCODING.exec(binary)?.[1];
  try {
    return label && new TextDecoder(label).encoding;
  } catch {
    return undefined;
  }
}
