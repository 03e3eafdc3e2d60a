// How each thing looks on the map. Shape tells them apart as well as colour.

import { Circle, Feature, Fill, fromLonLat, LineString, Point, Polygon, RegularShape, Stroke, Style, VectorLayer } from "../lib/maps.js";
import { dark, lettering } from "./ground.js";

/**
 * @import { VectorSource } from "../lib/maps.js"
 * @import { Place } from "../node.js"
 *
 * @typedef {object} Mark
 * @property {keyof looks} kind
 * @property {Place[]} places one, or the corners of an area
 * @property {string} [label]
 * @property {boolean} [aside] the map does not move to show it
 * @property {string} [call] that a tap on it opens
 */

const [red, amber, green, blue, grey, white] = ["#ff6b5e", "#ffc857", "#6fdc9f", "#9ecbff", "#aeb9c7", "#ffffff"];

/** @param {string} color */
const solid = (color) => ({ fill: new Fill({ color }), stroke: new Stroke({ color: dark, width: 1.5 }) });
/** @param {string} color */
const square = (color) => new RegularShape({ ...solid(color), points: 4, radius: 10, angle: Math.PI / 4 });

/** Later ones lie on top. */
const looks = {
  heard: { color: green, line: { color: `${green}66`, width: 1 } },
  quiet: { color: grey, line: { color: `${grey}88`, width: 1 }, offsetY: -8 },
  order: { color: blue },
  unknownLink: { color: grey, line: { width: 2, lineDash: [2, 6] } },
  link: { color: blue, line: { width: 1.5 } },
  soleLink: { color: amber, line: { width: 4 } },
  downLink: { color: red, line: { width: 4, lineDash: [8, 10] } },
  taken: { color: amber, image: new Circle({ ...solid(dark), stroke: new Stroke({ color: amber, width: 3 }), radius: 5 }) },
  unsure: { color: grey, image: new Circle({ ...solid(grey), radius: 5 }) },
  call: { color: red, image: new Circle({ ...solid(red), radius: 6 }) },
  station: { color: blue, image: square(blue) },
  silent: { color: red, image: square(red) },
  cut: { color: red, image: new RegularShape({ stroke: new Stroke({ color: white, width: 3 }), points: 4, radius: 11, radius2: 0, angle: Math.PI / 4 }) },
  crew: { color: green, image: new RegularShape({ ...solid(green), points: 4, radius: 9 }) },
  life: { color: red, image: new RegularShape({ ...solid(red), stroke: new Stroke({ color: white, width: 1.5 }), points: 3, radius: 10 }) },
  chosen: { color: white, image: new Circle({ stroke: new Stroke({ color: white, width: 3 }), radius: 13 }) },
};

/** @param {Place} at */
export const project = ({ lat, lon }) => fromLonLat([lon, lat]);

/** @param {{getGeometry: () => {getExtent: () => number[]} | undefined}} area */
function top(area) {
  const [west = 0, , east = 0, north = 0] = area.getGeometry()?.getExtent() ?? [];
  return new Point([(west + east) / 2, north]);
}

/** @type {[string, {color: string, image?: RegularShape, line?: {color?: string, width: number, lineDash?: number[]}, offsetY?: number}][]} */
const allLooks = Object.entries(looks);
const styles = new Map(allLooks.map(([kind, { color, image, line = { width: 2, lineDash: [8, 5] }, offsetY = 19 }], zIndex) => [kind, {
  shape: new Style({ image, zIndex, stroke: new Stroke({ color, ...line }), fill: new Fill({ color: `${color}1c` }) }),
  // Where names would overlap, that of the later kind stays.
  name: new Style({ text: lettering(color, { font: "600 12px system-ui, sans-serif", offsetY }), zIndex, geometry: kind === "quiet" ? top : undefined }),
}]));

/** @param {Mark} mark */
export function drawn({ places, ...mark }) {
  const points = places.map(project);
  const [first = []] = points;
  return new Feature({ ...mark, geometry: points.length > 2 ? new Polygon([[...points, first]]) : points.length > 1 ? new LineString(points) : new Point(first) });
}

/** From further out, in metres a pixel, a call's code would seem to be its neighbour's. */
const codesWithin = 15;

/** @param {string} text is a name that never gives way to another */
const flag = (text) => new Style({
  text: lettering(white, { text, font: "700 12px system-ui, sans-serif", textAlign: "left", offsetX: 16, stroke: undefined, backgroundFill: new Fill({ color: "#a61b13" }), padding: [2, 3, 1, 3] }),
});

/** @param {string} kind */
const liesUnder = (kind) => /^(heard|quiet)$|link$/i.test(kind);

/** @param {VectorSource} source gets three layers, so that no line hides a name, and no name a pin */
export const layersOf = (source) => [
  new VectorLayer({ source, style: (feature) => (liesUnder(feature.get("kind")) ? styles.get(feature.get("kind"))?.shape : undefined) }),
  new VectorLayer({ source, declutter: "names", style(feature, resolution) {
    const { name } = styles.get(feature.get("kind")) ?? {};
    name?.getText()?.setText(feature.get("label"));
    return (feature.get("call") && resolution > codesWithin) || feature.get("kind") === "cut" ? undefined : name;
  } }),
  new VectorLayer({ source, className: "pins", style(feature) {
    const { kind, label } = feature.getProperties();
    const { shape } = (!liesUnder(kind) && styles.get(kind)) || {};
    return shape && kind === "cut" ? [shape, flag(label)] : shape;
  } }),
];
