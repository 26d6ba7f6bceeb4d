// @ts-check
// The latency of tile requests as the browser measures it, and its chart.

const CHART_WINDOW_MS = 30_000;
const PERCENTILE_WINDOW_MS = 10_000;
/** The chart has a logarithmic axis from 10^MIN_EXPONENT to 10^MAX_EXPONENT milliseconds. */
const MIN_EXPONENT = -0.3;
const MAX_EXPONENT = 3.3;

/** @typedef {{startTime: number, duration: number, color: string}} Sample */

export class LatencyChart {
  /** The color of the samples that arrive from now on. */
  color = "";
  /** @type {Sample[]} */
  #samples = [];

  /** @param {string[]} urlPrefixes select the requests to record */
  constructor(urlPrefixes) {
    new PerformanceObserver((list) => {
      for (const { name, startTime, duration } of list.getEntries()) {
        if (urlPrefixes.some((prefix) => name.startsWith(prefix))) this.#samples.push({ startTime, duration, color: this.color });
      }
      this.#samples = this.#listRecentSamples(CHART_WINDOW_MS);
    }).observe({ type: "resource" });
  }

  /** @param {number} windowMs */
  #listRecentSamples(windowMs) {
    const oldestTime = performance.now() - windowMs;
    return this.#samples.filter((sample) => sample.startTime > oldestTime);
  }

  /** Returns "P50 / P99" in milliseconds. */
  formatPercentiles() {
    const durations = this.#listRecentSamples(PERCENTILE_WINDOW_MS).map((sample) => sample.duration).sort((a, b) => a - b);
    if (durations.length === 0) return "–";
    const percentiles = [0.5, 0.99].map((quantile) => durations[Math.floor(quantile * durations.length)]);
    return percentiles.map((duration) => duration.toFixed(duration < 10 ? 1 : 0)).join(" / ");
  }

  /**
   * Draws one point per request.
   * @param {HTMLCanvasElement} canvas
   */
  drawSamples(canvas) {
    const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    const { width, height } = canvas;
    const labelWidth = 96;
    /** @param {number} duration */
    const computeY = (duration) => Math.min(Math.max((MAX_EXPONENT - Math.log10(duration)) / (MAX_EXPONENT - MIN_EXPONENT), 0), 0.98) * height;
    context.reset();
    context.font = "20px Inter, system-ui, sans-serif";
    context.textAlign = "right";
    for (const duration of [1, 10, 100, 1000]) {
      context.fillStyle = "#26354e";
      context.fillRect(labelWidth, computeY(duration), width, 2);
      context.fillStyle = "#94a3b8";
      context.fillText(duration < 1000 ? `${duration} ms` : "1 s", labelWidth - 10, computeY(duration) + 7);
    }
    context.globalAlpha = 0.55;
    const now = performance.now();
    for (const { startTime, duration, color } of this.#listRecentSamples(CHART_WINDOW_MS)) {
      context.fillStyle = color;
      context.fillRect(width - 4 - ((now - startTime) / CHART_WINDOW_MS) * (width - labelWidth - 4), computeY(duration), 4, 4);
    }
  }
}
