// Draws GeoJSON geometries that the node has validated. There is no base map, so the page loads nothing.

/** @import { Geometry, Position } from "./types.js" */
/** @typedef {{ geometries: Geometry[], className?: string, link?: { href: string, title: string } }} Layer */
/** @typedef {{ points: Position[], lines: Position[][], polygons: Position[][][] }} Shapes */

import { createElement } from "./dom.js";

const [WIDTH, HEIGHT, MARGIN] = [300, 200, 18];
const KILOMETERS_PER_DEGREE = 111.2;
/** The height of the map around a single point. */
const MIN_SPAN_DEGREES = 0.002;

/**
 * Returns undefined if the geometries are empty. Each kind of shape is one element, however many there are.
 * @param {Geometry[]} geometries
 * @param {number[]} [bbox] West, south, east and north, which decides on which side of the antimeridian shapes are.
 */
export function renderMap(geometries, bbox) {
  return renderLayers([{ geometries }], bbox);
}

/**
 * Like `renderMap`, with later layers on top.
 * @param {Layer[]} layers
 * @param {number[]} [bbox]
 * @param {Position[]} [frame] The map fits these instead of the shapes.
 */
export function renderLayers(layers, bbox, frame) {
  const shapeLayers = layers.flatMap((layer) => {
    /** @type {Shapes} */
    const shapes = { points: [], lines: [], polygons: [] };
    for (const geometry of layer.geometries) addShapes(geometry, shapes);
    const positions = [shapes.points, ...shapes.lines, ...shapes.polygons.flat()].flat();
    return positions.length > 0 ? [{ ...layer, shapes, positions }] : [];
  });
  if (shapeLayers.length === 0) return undefined;
  const fitted = frame ?? shapeLayers.flatMap(({ positions }) => positions);
  const { project, center, kilometersPerUnit } = createProjection(fitted, bbox);
  const formatPath = (/** @type {Position[]} */ path) => (path.length > 0 ? `M${path.map(project).join("L")}` : "");
  // With outer rings and holes in opposite directions, overlapping polygons stay filled.
  const formatRing = (/** @type {Position[]} */ ring, /** @type {number} */ index) =>
    formatPath(isClockwise(ring) === (index === 0) ? ring : ring.toReversed());
  const groups = shapeLayers.map(({ shapes, className = "", link }) => {
    const paths = Object.entries({
      polygons: shapes.polygons.flatMap((rings) => rings.map(formatRing)),
      lines: shapes.lines.map(formatPath),
      points: shapes.points.map((point) => `M${project(point)}h0`),
    }).map(([kind, parts]) => createSvgElement("path", { class: kind, d: parts.join("") }));
    if (!link) return createSvgElement("g", { class: className }, ...paths);
    // A list has the same links for the keyboard.
    const attributes = { class: className, href: link.href, tabindex: -1 };
    return createSvgElement("a", attributes, createSvgElement("title", {}, link.title), ...paths);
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
 * @param {Geometry} geometry
 * @param {Shapes} shapes
 */
function addShapes(geometry, shapes) {
  if (geometry.type === "Point") shapes.points.push(geometry.coordinates);
  if (geometry.type === "MultiPoint") geometry.coordinates.forEach((point) => shapes.points.push(point));
  if (geometry.type === "LineString") shapes.lines.push(geometry.coordinates);
  if (geometry.type === "MultiLineString") geometry.coordinates.forEach((line) => shapes.lines.push(line));
  if (geometry.type === "Polygon") shapes.polygons.push(geometry.coordinates);
  if (geometry.type === "MultiPolygon") geometry.coordinates.forEach((rings) => shapes.polygons.push(rings));
  if (geometry.type === "GeometryCollection") geometry.geometries.forEach((member) => addShapes(member, shapes));
}

/**
 * An equirectangular projection that fits `positions`, and is true to scale at their center.
 * @param {Position[]} positions
 * @param {number[]} [bbox]
 */
function createProjection(positions, [boxWest = 0, , boxEast = 0] = []) {
  const middle = (boxWest + boxEast) / 2 + 180;
  const unwrap = (/** @type {number} */ longitude) =>
    boxWest > boxEast ? longitude + 360 * Math.round((middle - longitude) / 360) : longitude;
  let [west, south, east, north] = [Infinity, Infinity, -Infinity, -Infinity];
  for (const [longitude, latitude] of positions) {
    [west, east] = [Math.min(west, unwrap(longitude)), Math.max(east, unwrap(longitude))];
    [south, north] = [Math.min(south, latitude), Math.max(north, latitude)];
  }
  const [centerLongitude, centerLatitude] = [(west + east) / 2, (south + north) / 2];
  const cosine = Math.cos((centerLatitude * Math.PI) / 180);
  const degreesPerUnit = Math.max(
    ((east - west) * cosine) / (WIDTH - 2 * MARGIN),
    Math.max(north - south, MIN_SPAN_DEGREES) / (HEIGHT - 2 * MARGIN),
  );
  const project = (/** @type {Position} */ [longitude, latitude]) => {
    const x = WIDTH / 2 + ((unwrap(longitude) - centerLongitude) * cosine) / degreesPerUnit;
    return `${x.toFixed(1)},${(HEIGHT / 2 - (latitude - centerLatitude) / degreesPerUnit).toFixed(1)}`;
  };
  /** @type {Position} */
  const center = [centerLongitude - 360 * Math.round(centerLongitude / 360), centerLatitude];
  return { project, center, kilometersPerUnit: degreesPerUnit * KILOMETERS_PER_DEGREE };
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
