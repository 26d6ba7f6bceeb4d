// @ts-check
// A Leaflet layer that keeps reading its tiles from the store. It never retries a request.

const TILE_SIZE = 256;
const REFRESH_INTERVAL_MS = 300;
const REQUEST_TIMEOUT_MS = 30_000;
const REFRESH_CONCURRENCY = 2;

/** @typedef {{bitmap: ImageBitmap, frame: number}} TileImage */
/** @typedef {TileImage | "broken" | "disconnected"} ReadResult */

/** @param {ArrayBuffer} content */
async function computeDigest(content) {
  const digest = new Uint8Array(await crypto.subtle.digest("SHA-256", content));
  return Array.from(digest, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/**
 * @param {HTMLElement} tile
 * @param {ReadResult} image
 */
function drawTile(tile, image) {
  if (image === "disconnected") return;
  tile.classList.toggle("broken", image === "broken");
  if (image === "broken") return;
  tile.querySelector("canvas")?.getContext("2d")?.drawImage(image.bitmap, 0, 0);
  image.bitmap.close();
  tile.dataset.frame = String(image.frame);
  tile.querySelector("span")?.replaceChildren(`${tile.dataset.key} · frame ${image.frame}`);
}

export class VerifiedTileLayer extends L.GridLayer {
  verifiedCount = 0;
  brokenCount = 0;
  lastError = "";
  isPaused = false;
  #bucketUrls;
  #checkDemoIsRunning;
  #requestCount = 0;
  /** @type {Map<string, number>} The newest frame that a read has returned, by key. */
  #newestFrames = new Map();

  /**
   * @param {string[]} bucketUrls the bucket's URL at each proxy
   * @param {number} maxNativeZoom
   * @param {() => Promise<boolean>} checkDemoIsRunning tells a broken tile from a demo that has stopped
   */
  constructor(bucketUrls, maxNativeZoom, checkDemoIsRunning) {
    super({ tileSize: TILE_SIZE, maxNativeZoom, keepBuffer: 0 });
    this.#bucketUrls = bucketUrls;
    this.#checkDemoIsRunning = checkDemoIsRunning;
  }

  /**
   * @param {L.Coords} coords
   * @param {L.DoneCallback} done
   */
  createTile(coords, done) {
    const tile = L.DomUtil.create("div", "tile");
    const canvas = L.DomUtil.create("canvas", "", tile);
    canvas.width = canvas.height = TILE_SIZE;
    L.DomUtil.create("span", "", tile);
    const mask = 2 ** coords.z - 1; // the world repeats
    tile.dataset.key = `${coords.z}/${coords.x & mask}/${coords.y & mask}.jpg`;
    this.#readTile(tile).then((image) => {
      drawTile(tile, image);
      done(undefined, tile);
    });
    return tile;
  }

  /** Reads the loaded tiles repeatedly. Each round is drawn at once, so that the clouds move together. */
  async refreshForever() {
    for (;;) {
      await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
      if (this.isPaused) continue;
      const pending = /** @type {HTMLElement[]} */ ([...document.querySelectorAll(".tile.leaflet-tile-loaded")]);
      /** @type {Map<HTMLElement, ReadResult>} */
      const images = new Map();
      const readPending = async () => {
        for (let tile = pending.pop(); tile; tile = pending.pop()) images.set(tile, await this.#readTile(tile));
      };
      await Promise.all(Array.from({ length: REFRESH_CONCURRENCY }, readPending));
      images.forEach((image, tile) => drawTile(tile, image));
    }
  }

  /**
   * Counts the tile as broken if the read fails or its result is incorrect while the demo runs.
   * @param {HTMLElement} tile
   * @returns {Promise<ReadResult>}
   */
  async #readTile(tile) {
    const key = tile.dataset.key ?? "";
    try {
      const image = await this.#fetchVerifiedImage(key);
      this.verifiedCount++;
      return image;
    } catch (error) {
      if (!(await this.#checkDemoIsRunning())) return "disconnected";
      this.brokenCount++;
      this.lastError = `${key}: ${error}`;
      return "broken";
    }
  }

  /**
   * @param {string} key
   * @returns {Promise<TileImage>}
   */
  async #fetchVerifiedImage(key) {
    const minimumFrame = this.#newestFrames.get(key) ?? 1;
    const bucketUrl = this.#bucketUrls[this.#requestCount++ % this.#bucketUrls.length];
    const response = await fetch(`${bucketUrl}/${key}`, { cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    const content = await response.arrayBuffer();
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    if ((await computeDigest(content)) !== response.headers.get("x-amz-meta-sha256")) {
      throw new Error("the body does not match x-amz-meta-sha256");
    }
    const frame = Number(response.headers.get("x-amz-meta-frame"));
    if (!(frame >= minimumFrame)) throw new Error(`frame ${frame} is older than frame ${minimumFrame} of an earlier read`);
    this.#newestFrames.set(key, Math.max(frame, this.#newestFrames.get(key) ?? 1));
    return { frame, bitmap: await createImageBitmap(new Blob([content])) };
  }
}
