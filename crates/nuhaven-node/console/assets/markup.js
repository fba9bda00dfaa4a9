// The only uses of the browser's markup parsers. Their documents run no script, and no node of them leaves this module.

/** @typedef {{ createHTML: (text: string) => string }} Policy A Trusted Types policy. */

/** Its result has no tags, so it is safe for payloads. */
const textPolicy = createPolicy("escaped-text", { createHTML: (text) => text.replaceAll("<", "&lt;") });
const xmlPolicy = createPolicy("attached-xml", { createHTML: (text) => text });

/**
 * Replaces character references such as `&apos;` and `&#233;` by their characters.
 * @param {string} text
 */
export function decodeReferences(text) {
  if (!text.includes("&")) return text;
  return new DOMParser().parseFromString(textPolicy.createHTML(text), "text/html").body.textContent;
}

/** @param {string} text XML that the user has selected. Never a payload, whose entities could expand to megabytes. */
export function parseRootName(text) {
  const { documentElement } = new DOMParser().parseFromString(xmlPolicy.createHTML(text), "application/xml");
  return { namespace: documentElement.namespaceURI ?? "", localName: documentElement.localName };
}

/**
 * @param {string} name Must be listed in the content security policy.
 * @param {Policy} rules
 * @returns {Policy}
 */
function createPolicy(name, rules) {
  return Reflect.get(window, "trustedTypes")?.createPolicy(name, rules) ?? rules;
}
