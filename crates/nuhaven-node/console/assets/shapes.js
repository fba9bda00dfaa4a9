// The paths and the extents of GeoJSON geometries that the node has validated. Longitudes repeat every 360°.

/** @import { Box, Geometry, Position } from "./types.js" */
/** @typedef {{ kind: "points" | "lines" | "polygons", paths: Position[][], box: Box }} Shape A connected shape. */

export const UNCUT_EDGE_TEXT =
  "An edge spans over 180° of longitude, so it is drawn around the world. A shape across the antimeridian must be cut there.";

/**
 * @param {Geometry[]} geometries
 * @returns {Shape[]}
 */
export function collectShapes(geometries) {
  return geometries.flatMap((geometry) => {
    switch (geometry.type) {
      case "Point":
        return createShape("points", [[geometry.coordinates]]);
      case "MultiPoint":
        return geometry.coordinates.flatMap((point) => createShape("points", [[point]]));
      case "LineString":
        return createShape("lines", [geometry.coordinates]);
      case "MultiLineString":
        return geometry.coordinates.flatMap((line) => createShape("lines", [line]));
      case "Polygon":
        return createShape("polygons", geometry.coordinates);
      case "MultiPolygon":
        return geometry.coordinates.flatMap((rings) => createShape("polygons", rings));
      case "GeometryCollection":
        return collectShapes(geometry.geometries);
    }
  });
}

/**
 * Returns nothing for an empty shape.
 * @param {Shape["kind"]} kind
 * @param {Position[][]} paths
 * @returns {Shape[]}
 */
function createShape(kind, paths) {
  let [west, south, east, north] = [Infinity, Infinity, -Infinity, -Infinity];
  for (const path of paths) {
    for (const position of path) {
      west = Math.min(west, position[0]);
      east = Math.max(east, position[0]);
      south = Math.min(south, position[1]);
      north = Math.max(north, position[1]);
    }
  }
  return west <= east ? [{ kind, paths, box: [west, south, east, north] }] : [];
}

/**
 * Returns the multiples of 360° by which `box` must move east to touch `area`.
 * @param {Box} box
 * @param {Box} area
 */
export function listOffsets([west, south, east, north], [areaWest, areaSouth, areaEast, areaNorth]) {
  if (north < areaSouth || south > areaNorth) return [];
  const [first, last] = [Math.ceil((areaWest - east) / 360), Math.floor((areaEast - west) / 360)];
  return Array.from({ length: Math.max(last - first + 1, 0) }, (_, index) => 360 * (first + index));
}

/**
 * @param {Shape[]} shapes
 * @param {Box} area
 */
export function touchesBox(shapes, area) {
  return shapes.some(({ box }) => listOffsets(box, area).length > 0);
}

/**
 * Returns the box that omits the widest range of longitudes without a shape. Its east may exceed 180°.
 * @param {Shape[]} shapes At least one.
 * @returns {Box}
 */
export function encloseShapes(shapes) {
  const ranges = shapes.map(({ box: [west, , east] }) => {
    const offset = 360 * Math.floor((west + 180) / 360);
    return { start: west - offset, end: east - offset };
  });
  ranges.sort((left, right) => left.start - right.start);
  let coveredEnd = ranges.reduce((max, { end }) => Math.max(max, end), -Infinity) - 360;
  let [west, east, maxGap] = [-180, 180, 0];
  for (const { start, end } of ranges) {
    if (start - coveredEnd > maxGap) [west, east, maxGap] = [start, coveredEnd + 360, start - coveredEnd];
    coveredEnd = Math.max(coveredEnd, end);
  }
  const south = shapes.reduce((min, { box }) => Math.min(min, box[1]), Infinity);
  return [west, south, east, shapes.reduce((max, { box }) => Math.max(max, box[3]), -Infinity)];
}

/**
 * RFC 7946 draws such an edge the long way, which its author rarely means. An edge from -180° to 180° is deliberate.
 * @param {Shape[]} shapes
 */
export function hasUncutEdge(shapes) {
  const isUncut = (
    /** @type {Position} */ [longitude],
    /** @type {number} */ index,
    /** @type {Position[]} */ path,
  ) => {
    const span = Math.abs(longitude - (path[index - 1]?.[0] ?? longitude));
    return span > 180 && span < 360;
  };
  return shapes.some(({ paths, box }) => box[2] - box[0] > 180 && paths.some((path) => path.some(isUncut)));
}
