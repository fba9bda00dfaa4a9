// Draws GeoJSON geometries that the node has validated. There is no base map, so the page loads nothing.

/** @import { Shape } from "./shapes.js" */
/** @import { Box, Position } from "./types.js" */
/** @typedef {{ shapes: Shape[], className?: string, link?: { href: string, title: string } }} Layer */

import { createElement } from "./dom.js";
import { encloseShapes, listOffsets } from "./shapes.js";

const [WIDTH, HEIGHT, MARGIN] = [300, 200, 18];
const KILOMETERS_PER_DEGREE = 111.2;
/** The height of the map around a single point. */
const MIN_SPAN_DEGREES = 0.002;

/** @type {WeakMap<Layer, { view: string, group: Element }>} A layer is drawn again only for another view. */
const drawnLayers = new WeakMap();

/**
 * Draws later layers on top. Returns undefined if they have no shapes.
 * @param {Layer[]} layers
 * @param {Box} [area] The map fits this instead of the shapes, so that no distant or huge shape sets the scale.
 */
export function renderLayers(layers, area) {
  const shapeLayers = layers.filter(({ shapes }) => shapes.length > 0);
  if (shapeLayers.length === 0) return undefined;
  const projection = createProjection(area ?? encloseShapes(shapeLayers.flatMap(({ shapes }) => shapes)));
  const [{ center, kilometersPerUnit }, view] = [projection, String([projection.center, projection.kilometersPerUnit])];
  const groups = shapeLayers.map((layer) => {
    const drawn = drawnLayers.get(layer);
    const group = drawn?.view === view ? drawn.group : renderLayer(layer, projection);
    drawnLayers.set(layer, { view, group });
    return group;
  });
  const scaleKilometers = 10 ** Math.floor(Math.log10((kilometersPerUnit * WIDTH) / 2));
  const scaleLabel = scaleKilometers < 1 ? `${Math.round(scaleKilometers * 1000)} m` : `${scaleKilometers} km`;
  const caption = `Around ${formatDegrees(center[1], "NS")}, ${formatDegrees(center[0], "EW")}`;
  const svg = createSvgElement(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": "Map of the shapes, with north at the top" },
    ...groups,
    createSvgElement("path", { class: "scale", d: `M6,${HEIGHT - 4}h${scaleKilometers / kilometersPerUnit}` }),
    createSvgElement("text", { x: 6, y: HEIGHT - 8 }, scaleLabel),
  );
  return createElement(
    "figure",
    { className: "map" },
    svg,
    createElement("figcaption", { className: "muted" }, caption),
  );
}

/**
 * Each kind of shape is one element, however many there are.
 * @param {Layer} layer
 * @param {ReturnType<typeof createProjection>} projection
 */
function renderLayer({ shapes, className = "", link }, { project, visibleArea }) {
  const parts = { polygons: "", lines: "", points: "" };
  for (const { kind, paths, box } of shapes) {
    for (const offset of listOffsets(box, visibleArea)) {
      for (const [index, path] of paths.entries()) {
        // With outer rings and holes in opposite directions, overlapping polygons stay filled.
        const directed = kind === "polygons" && isClockwise(path) !== (index === 0) ? path.toReversed() : path;
        const points = directed.map((position) => project(position, offset));
        const distinct = points.filter((point, pointIndex) => point !== points[pointIndex - 1]);
        if (distinct.length > 0) parts[kind] += `M${distinct.join("L")}${distinct.length === 1 ? "h0" : ""}`;
      }
    }
  }
  const paths = Object.entries(parts).map(([kind, d]) => createSvgElement("path", { class: kind, d }));
  if (!link) return createSvgElement("g", { class: className }, ...paths);
  // A list has the same links for the keyboard.
  const attributes = { class: className, href: link.href, tabindex: -1 };
  return createSvgElement("a", attributes, createSvgElement("title", {}, link.title), ...paths);
}

/**
 * An equirectangular projection that fits a box, and is true to scale at its center.
 * @param {Box} box
 */
function createProjection([west, south, east, north]) {
  const [centerLongitude, centerLatitude] = [(west + east) / 2, (south + north) / 2];
  const cosine = Math.cos((centerLatitude * Math.PI) / 180);
  const degreesPerUnit = Math.max(
    ((east - west) * cosine) / (WIDTH - 2 * MARGIN),
    Math.max(north - south, MIN_SPAN_DEGREES) / (HEIGHT - 2 * MARGIN),
  );
  const project = (/** @type {Position} */ position, /** @type {number} */ longitudeOffset) => {
    const x = WIDTH / 2 + ((position[0] + longitudeOffset - centerLongitude) * cosine) / degreesPerUnit;
    return `${x.toFixed(1)},${(HEIGHT / 2 - (position[1] - centerLatitude) / degreesPerUnit).toFixed(1)}`;
  };
  /** @type {Position} */
  const center = [centerLongitude - 360 * Math.round(centerLongitude / 360), centerLatitude];
  // The element can be wider than its view box, so a shape is drawn wherever it is within half a turn of the center.
  /** @type {Box} */
  const visibleArea = [centerLongitude - 180, -Infinity, centerLongitude + 180, Infinity];
  return { project, center, visibleArea, kilometersPerUnit: degreesPerUnit * KILOMETERS_PER_DEGREE };
}

/** @param {Position[]} ring */
function isClockwise(ring) {
  const addEdge = (/** @type {number} */ sum, /** @type {Position} */ end, /** @type {number} */ index) => {
    const start = ring[index - 1] ?? end;
    return sum + (end[0] - start[0]) * (end[1] + start[1]);
  };
  return ring.reduce(addEdge, 0) > 0;
}

/**
 * @param {number} degrees
 * @param {string} directions The letters for positive and negative values.
 */
function formatDegrees(degrees, directions) {
  return `${Math.abs(degrees).toFixed(3)}° ${directions[degrees < 0 ? 1 : 0]}`;
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...(Node | string)} children
 */
function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}
