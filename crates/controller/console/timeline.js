// The chart of write activity, with a marker for each event.

/** @import { Activity, HistoryEvent, Interval } from "./api.js" */
import { createElement, createShape } from "./dom.js";
import {
  classifyEvent,
  formatCompactCount,
  formatCount,
  formatEvent,
  formatQuantity,
} from "./format.js";
import { formatTime, getOffsetMilliseconds } from "./time.js";

/**
 * @typedef {object} TimelineActions
 * @property {(time: string) => void} selectInstant
 * @property {(interval: Interval) => void} selectInterval
 * @property {(event: HistoryEvent) => void} selectEvent
 * @property {(since: string, until: string) => void} selectPeriod
 *
 * @typedef {ReturnType<typeof createScale>} Scale
 */

const MARGIN = { left: 44, right: 12, top: 30, bottom: 24 };
const MARKER_Y = 12;
const MARKER_PIXELS_MIN = 12;
const DRAG_PIXELS_MIN = 5;
const TICK_PIXELS_MIN = 90;
const TICK_SECONDS = [1, 2, 5, 10, 30, 60, 120, 300, 600, 1800, 3600, 10800, 21600, 43200, 86400];
const SERIES = /** @type {const} */ (["inserted", "updated", "deleted"]);

/**
 * @param {HTMLElement} container
 * @param {Activity} activity
 * @param {HistoryEvent[]} events
 * @param {TimelineActions} actions
 */
export function renderTimeline(container, activity, events, actions) {
  // Replacing the chart would discard the click or drag in progress.
  if (container.querySelector(".pressed")) return;
  const scale = createScale(container, activity);
  const { width, height } = scale;
  const chart = createShape("svg", {
    width,
    height,
    role: "img",
    "aria-label": "Rows written over time",
  });
  const rowCountMax = findAxisMaximum(activity);
  const bars = drawBars(scale, activity, rowCountMax);
  const markers = drawMarkers(scale, events);
  chart.append(drawAxes(scale, rowCountMax), ...bars.keys(), ...markers.keys());
  const tooltip = createElement("div", { class: "tooltip", hidden: "" });
  container.replaceChildren(chart, tooltip);
  trackPointer({ chart, tooltip, scale, activity, bars, markers }, actions);
}

/**
 * @param {HTMLElement} container
 * @param {Activity} activity
 */
function createScale({ clientWidth: width, clientHeight: height }, activity) {
  const since = Date.parse(activity.since);
  const until = Math.max(Date.parse(activity.until), since + 1);
  const [left, right] = [MARGIN.left, width - MARGIN.right];
  const pixelsPerMillisecond = (right - left) / (until - since);
  /** @param {number} time */
  const clampTime = (time) => Math.min(Math.max(time, since), until);
  return {
    width,
    height,
    since,
    until,
    left,
    right,
    top: MARGIN.top,
    bottom: height - MARGIN.bottom,
    pixelsPerMillisecond,
    /** @param {number} time */
    getX: (time) => left + (clampTime(time) - since) * pixelsPerMillisecond,
    /** @param {number} x */
    getTime: (x) => clampTime(since + (x - left) / pixelsPerMillisecond),
  };
}

/**
 * Returns a round, even number of rows that no interval exceeds.
 * @param {Activity} activity
 */
function findAxisMaximum({ intervals }) {
  const totals = intervals.map(
    (it) => it.inserted_row_count + it.updated_row_count + it.deleted_row_count,
  );
  const maximum = Math.max(10, ...totals);
  const step = 2 * 10 ** Math.floor(Math.log10(maximum / 2));
  return Math.ceil(maximum / step) * step;
}

/**
 * @param {Scale} scale
 * @param {number} rowCountMax
 */
function drawAxes(scale, rowCountMax) {
  const group = createShape("g");
  for (const fraction of [0, 0.5, 1]) {
    const y = Math.round(scale.bottom - fraction * (scale.bottom - scale.top)) + 0.5;
    const label = formatCompactCount(fraction * rowCountMax);
    group.append(
      createShape("line", { class: "grid", x1: scale.left, x2: scale.right, y1: y, y2: y }),
      createShape("text", { x: scale.left - 8, y: y + 4, "text-anchor": "end" }, label),
    );
  }
  const secondsMin = TICK_PIXELS_MIN / scale.pixelsPerMillisecond / 1000;
  const seconds =
    TICK_SECONDS.find((step) => step >= secondsMin) ?? Math.ceil(secondsMin / 86400) * 86400;
  const step = seconds * 1000;
  const offset = getOffsetMilliseconds(scale.since);
  const firstTick = Math.ceil((scale.since + offset) / step) * step - offset;
  for (let time = firstTick; time <= scale.until; time += step) {
    const [date = "", clock = ""] = formatTime(time).split(" ");
    const label =
      clock === "00:00:00" || seconds >= 86400 ? date : clock.slice(0, seconds < 60 ? 8 : 5);
    const x = scale.getX(time);
    if (x > scale.width - 30) break;
    group.append(
      createShape("line", { class: "grid", x1: x, x2: x, y1: scale.bottom, y2: scale.bottom + 5 }),
      createShape("text", { x, y: scale.bottom + 18, "text-anchor": "middle" }, label),
    );
  }
  return group;
}

/**
 * Every count above zero is at least one pixel high.
 * @param {Scale} scale
 * @param {Activity} activity
 * @param {number} rowCountMax
 */
function drawBars(scale, activity, rowCountMax) {
  /** @type {[Element, Interval][]} */
  const bars = [];
  for (const interval of activity.intervals) {
    const start = Date.parse(interval.start);
    const x = scale.getX(start);
    const width = Math.max(scale.getX(start + activity.interval_seconds * 1000) - x - 1, 1);
    let y = scale.bottom;
    for (const series of SERIES) {
      const rowCount = interval[`${series}_row_count`];
      if (rowCount === 0) continue;
      const height = Math.max((rowCount / rowCountMax) * (scale.bottom - scale.top), 1);
      y -= height;
      const bar = createShape("rect", { class: `bar ${series}`, x, y, width, height });
      // Bars of deleted rows come last, so that their transparent stroke receives a nearby click.
      if (series === "deleted") bars.push([bar, interval]);
      else bars.unshift([bar, interval]);
    }
  }
  return new Map(bars);
}

/**
 * Of events whose markers would overlap, only one gets a marker: the earliest that removed data, or
 * else the earliest.
 * @param {Scale} scale
 * @param {HistoryEvent[]} events Newest first.
 */
function drawMarkers(scale, events) {
  const getPriority = (/** @type {HistoryEvent} */ event) =>
    Number(classifyEvent(event) === "removal");
  const orderedEvents = events.toSorted((left, right) => getPriority(left) - getPriority(right));
  /** @type {{x: number, event: HistoryEvent}[]} */
  const markers = [];
  for (const event of orderedEvents.reverse()) {
    const x = scale.getX(Date.parse(event.commit_time));
    if (markers.every((other) => Math.abs(other.x - x) >= MARKER_PIXELS_MIN))
      markers.push({ x, event });
  }
  return new Map(markers.reverse().map(({ event }) => [drawMarker(scale, event), event]));
}

/**
 * @param {Scale} scale
 * @param {HistoryEvent} event
 * @returns {Element}
 */
function drawMarker(scale, event) {
  const x = scale.getX(Date.parse(event.commit_time));
  return createShape(
    "g",
    { class: `marker ${classifyEvent(event)}` },
    createShape("line", { x1: x, x2: x, y1: MARKER_Y, y2: scale.bottom }),
    createShape("circle", { cx: x, cy: MARKER_Y, r: 7 }),
  );
}

/**
 * @param {Activity} activity
 * @param {number} time
 */
function findInterval(activity, time) {
  return activity.intervals.find(({ start }) => {
    const offset = time - Date.parse(start);
    return offset >= 0 && offset < activity.interval_seconds * 1000;
  });
}

/**
 * @param {number} time
 * @param {Interval | undefined} interval
 */
function describeInstant(time, interval) {
  if (!interval) return `${formatTime(time)}\nNo commits`;
  const counts = SERIES.map(
    (series) => `${formatCount(interval[`${series}_row_count`])} ${series}`,
  );
  return `${formatTime(interval.start)}\n${formatQuantity(interval.commit_count, "commit")}\n${counts.join(", ")}`;
}

/**
 * Hovering describes, clicking selects an instant or an event, and dragging selects a period.
 * @param {{chart: SVGSVGElement, tooltip: HTMLElement, scale: Scale, activity: Activity,
 *   bars: Map<Element | null, Interval>, markers: Map<Element | null, HistoryEvent>}} view
 * @param {TimelineActions} actions
 */
function trackPointer({ chart, tooltip, scale, activity, bars, markers }, actions) {
  const cursor = createShape("line", { class: "cursor", y1: scale.top, y2: scale.bottom });
  const selection = createShape("rect", {
    class: "selection",
    y: scale.top,
    height: scale.bottom - scale.top,
  });
  /** @type {number | null} */
  let dragStartX = null;
  /** @type {ReturnType<typeof locatePointer> | null} */
  let clickTarget = null;
  /** @param {PointerEvent} pointer */
  const locatePointer = ({ clientX, clientY }) => {
    const x = Math.min(
      Math.max(clientX - chart.getBoundingClientRect().left, scale.left),
      scale.right,
    );
    const target = document.elementFromPoint(clientX, clientY);
    const interval = bars.get(target) ?? findInterval(activity, scale.getTime(x));
    return { x, interval, event: markers.get(target?.closest(".marker") ?? null) };
  };
  const clearPointer = () => {
    dragStartX = null;
    chart.classList.remove("pressed");
    tooltip.hidden = true;
    cursor.remove();
    selection.remove();
  };
  /** @param {number} x */
  const formatInstant = (x) => new Date(scale.getTime(x)).toISOString();

  chart.addEventListener("pointerdown", (pointer) => {
    if (pointer.button !== 0) return;
    dragStartX = locatePointer(pointer).x;
    chart.classList.add("pressed");
    chart.setPointerCapture(pointer.pointerId);
  });
  chart.addEventListener("pointermove", (pointer) => {
    const { x, event, interval } = locatePointer(pointer);
    cursor.setAttribute("transform", `translate(${x})`);
    chart.append(cursor);
    if (dragStartX !== null) {
      selection.setAttribute("x", String(Math.min(x, dragStartX)));
      selection.setAttribute("width", String(Math.abs(x - dragStartX)));
      chart.append(selection);
    }
    tooltip.textContent = event
      ? `${formatTime(event.commit_time)}\n${formatEvent(event)}`
      : describeInstant(scale.getTime(x), interval);
    tooltip.hidden = false;
    tooltip.style.left = x < scale.width / 2 ? `${x + 12}px` : "";
    tooltip.style.right = x < scale.width / 2 ? "" : `${scale.width - x + 12}px`;
  });
  chart.addEventListener("pointerup", (pointer) => {
    const [target, startX] = [locatePointer(pointer), dragStartX];
    const { x } = target;
    clearPointer();
    clickTarget = null;
    if (startX === null) return;
    if (Math.abs(x - startX) >= DRAG_PIXELS_MIN) {
      actions.selectPeriod(formatInstant(Math.min(x, startX)), formatInstant(Math.max(x, startX)));
    } else {
      clickTarget = target;
    }
  });
  // A dialog that opened on `pointerup` would receive the `click` of the same tap.
  chart.addEventListener("click", () => {
    if (!clickTarget) return;
    const { x, event, interval } = clickTarget;
    if (event) {
      actions.selectEvent(event);
    } else if (interval) {
      actions.selectInterval(interval);
    } else {
      actions.selectInstant(formatInstant(x));
    }
  });
  chart.addEventListener("pointerleave", clearPointer);
}
