// What lies under the pins: the county's file, or a bare grid.

import { FetchSource, Fill, Graticule, ImageTileSource, MVT, PMTiles, Stroke, Style, Text, TileLayer, VectorTileLayer, VectorTileSource } from "../lib/maps.js";
import { credentials } from "../node.js";

/**
 * @import { FeatureLike } from "ol/Feature.js"
 * @import VectorTile from "ol/VectorTile.js"
 *
 * @typedef {{vector: boolean, min_zoom: number, max_zoom: number, bounds: number[], credit: string}} About as in basemap.go
 */

export const dark = "#0d1117";

/** @type {(color: string, options?: import("ol/style/Text.js").Options) => Text} */
export const lettering = (color, options) =>
  new Text({ font: "12px system-ui, sans-serif", fill: new Fill({ color }), stroke: new Stroke({ color: dark, width: 3 }), ...options });

export const grid = () => new Graticule({
  strokeStyle: new Stroke({ color: "#2f3947" }), showLabels: true, targetSize: 130,
  lonLabelStyle: lettering("#aeb9c7", { textBaseline: "bottom", offsetY: -20 }), latLabelStyle: lettering("#aeb9c7", { textAlign: "right", offsetX: -4 }),
});

/** @type {(color: string, width?: number) => Style} */
const line = (color, width = 1) => new Style({ stroke: new Stroke({ color, width }), zIndex: 3 + width });
/** @type {(color: string, zIndex: number) => Style} */
const area = (color, zIndex) => new Style({ fill: new Fill({ color }), zIndex });

const water = /^(water(way|_name|_(polygons|lines)(_labels)?)?|ocean)$/i;
const road = /^(roads|transportation(_name)?|streets|street_labels(_points)?|street_polygons|streets_polygons_labels)$/i;
/** For a ferry or a railway, which must not pass for a bridge or a street. */
const dashes = new Style({ stroke: new Stroke({ color: "#4b5769", lineDash: [3, 6] }), zIndex: 3 });

/**
 * The first rule that fits a feature's layer, and then its kind, draws it. The names are those of
 * Protomaps, OpenMapTiles and Shortbread. Any other layer is taken for the county's own, and is outlined.
 * @type {{layer: RegExp, kind?: RegExp, Polygon?: Style, LineString?: Style, named?: boolean}[]}
 */
const rules = [
  { layer: water, Polygon: area("#16405f", 2), LineString: line("#2a6a99", 1.5), named: true },
  { layer: /^ferries$/i, LineString: dashes, named: true },
  { layer: road, kind: /ferry|^(rail|light_rail|monorail|narrow_gauge|funicular|subway|tram|transit|aerialway)/, LineString: dashes, named: true },
  { layer: road, kind: /^(highway|major|main|motorway|trunk|primary|secondary)/, LineString: line("#76839a", 2.5), named: true },
  { layer: road, LineString: line("#4b5769", 1.2), named: true },
  { layer: /^buildings?$/i, Polygon: area("#2f3947", 3) },
  { layer: /^(land(use|cover)?|park)$/i, kind: /park|wood|forest|grass|wetland|reserve/, Polygon: area("#16251f", 1) },
  { layer: /^(earth|land(use|cover)?|park|pois?|housenumber|addresses|transit|sites|hillshade|contours?)$/i },
  { layer: /./, Polygon: line("#3c4656"), LineString: line("#3c4656"), named: true },
];

const labels = {
  Point: new Style({ text: lettering("#c9d2dd", { font: "13px system-ui, sans-serif" }), zIndex: 8 }),
  LineString: new Style({ text: lettering("#aeb9c7", { placement: "line" }), zIndex: 9 }),
  Polygon: undefined,
};

/** @param {FeatureLike} feature */
export function style(feature) {
  const shape = /** @type {keyof labels} */ (feature.getGeometry()?.getType().replace("Multi", ""));
  const rule = rules.find(({ layer, kind }) => layer.test(feature.get("mvt layer")) && (!kind || kind.test(feature.get("kind") ?? feature.get("class"))));
  const name = feature.get("name") ?? feature.get("NAME");
  const label = rule?.named && name ? labels[shape] : undefined;
  label?.getText()?.setText(String(name));
  return [shape === "Point" ? undefined : rule?.[shape], label].filter((part) => part !== undefined);
}

/**
 * @param {About} about
 * @param {() => void} failed is called for each tile that did not come
 */
export function tiles({ vector, min_zoom: minZoom, max_zoom: maxZoom }, failed) {
  const file = new PMTiles(new FetchSource("/page/map.pmtiles", new Headers(credentials())));
  /** @param {number[]} place */
  const read = async ([z = 0, x = 0, y = 0]) => (await file.getZxy(z, x, y))?.data;
  const layer = vector ? vectorTiles(read, minZoom, maxZoom) : pictures(read, minZoom, maxZoom);
  layer.getSource()?.addEventListener("tileloaderror", failed);
  layer.setMinZoom(minZoom - 3); // from further out, one screen would take thousands of its tiles
  return layer;
}

/** @typedef {(place: number[]) => Promise<ArrayBuffer | undefined>} Read */

/** @type {(read: Read, minZoom: number, maxZoom: number) => VectorTileLayer} */
function vectorTiles(read, minZoom, maxZoom) {
  const format = new MVT({ layerName: "mvt layer" });
  const source = new VectorTileSource({
    url: "{z}/{x}/{y}", minZoom, maxZoom,
    tileLoadFunction(any) {
      const tile = /** @type {VectorTile<FeatureLike>} */ (any);
      tile.setLoader((extent, _, featureProjection) => void read(tile.getTileCoord())
        .then((data) => tile.setFeatures(data ? format.readFeatures(data, { extent, featureProjection }) : [])).catch(() => tile.onError()));
    },
  });
  return new VectorTileLayer({ source, style, declutter: "ground" });
}

/** @type {(read: Read, minZoom: number, maxZoom: number) => TileLayer} */
function pictures(read, minZoom, maxZoom) {
  /** @type {(z: number, x: number, y: number) => Promise<ImageBitmap>} */
  const loader = (z, x, y) => read([z, x, y]).then((data) => createImageBitmap(data ? new Blob([data]) : new ImageData(1, 1)));
  return new TileLayer({ source: new ImageTileSource({ loader, minZoom, maxZoom }), opacity: 0.7 });
}
