# A map with no internet

## The problem

Calls had degrees and a distance, and nobody could see which were neighbours. The map must work with no internet, on a county's old laptop,
after a bare `go install`, and under the pages' policy, which lets no string become markup.

## The library

Each was bundled by esbuild with about the parts that we need. Only the chosen one was run; the rest is from reading their source.

| library | minified | gzip | for and against |
| --- | --- | --- | --- |
| MapLibre GL 6.24 | 1,064 KB | 284 KB | Needs WebGL, and glyph files for its names. |
| Leaflet 1.9.4 with protomaps-leaflet 5.1 | 274 KB | 78 KB | Has a finished style, for one schema. Sets `innerHTML` in ten places, two of them as it loads. No grid. |
| OpenLayers 10.11 with pmtiles 4.5 | 404 KB | 120 KB | Canvas. Vector and picture tiles, a grid, hit tests and types. Needs a style of ours, of seven rules. |

Leaflet was the first guess. OpenLayers costs 42 KB more, and only those who open a map pay. It measures text with `innerHTML = "M"`, so
`trusted.js` lets that one string through. At the node's quicker gzip it is 143 KB. A resident's page grew from 36 files and 98 KB to 45 and 116 KB, with all the other new parts.

The bundle is committed, since `go install` runs no npm. `npm run check` builds it again from the lock file and compares the bytes. Its folder is `lib`, because Go leaves `vendor` folders out of a module.

## Who reads the file

The browser does, by ranges, with the format's own library. So the node has no tile code, and no new Go dependency. It checks the header, the root directory and the metadata at its start, because a county should learn of a bad copy then, and not from a blank map in a flood.
A damaged tile is found only when it is drawn, and the map then says that a part did not load.

Tests use a made-up valley that GDAL wrote. Real tiles of Chicago (`@mapbox/mvt-fixtures`) and a PNG file were each looked at once. No real Protomaps, OpenMapTiles or Shortbread extract was at hand.

## What the screenshots changed

- The map first fitted its first marks and then stayed, so later calls fell outside it. It now follows all marks until its user moves it, and ignores those outside the file, since one lost minus would shrink the county to a dot.
- A code was drawn over its neighbour's pin, and read as that one's. Names now lie under all pins, and codes show only from close by.
- Asking only for the pins in view left a zoomed-out map half empty until the next poll. That is now done only when the county has more than 500.
- A tap on a whole county looked as exact as a GPS fix. It now carries a margin of a finger's width, such as ±1.5 km.
