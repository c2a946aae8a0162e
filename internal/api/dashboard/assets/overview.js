// The first page: health, append latency, nodes and membership events.

import { createElement, updateChildren } from "./dom.js";
import { formatTime } from "./format.js";
import { createHealth } from "./health.js";
import { LatencyCard } from "./latency.js";
import { createBadge, createCard, createIncarnation } from "./widgets.js";
import { createZones } from "./zones.js";

/** @returns {import("./main.js").Page<api.Overview>} */
export function createOverviewPage() {
  const health = createHealth();
  const latency = new LatencyCard();
  const zones = createZones();
  const events = createElement("ol", { class: "events", tabindex: 0, "aria-label": "Membership events, newest first" });
  const columns = createElement(
    "div",
    { class: "columns" },
    zones.element,
    createCard("Membership events", "", events),
  );
  return {
    elements: [health.element, latency.element, columns],
    update(overview, timeMillis) {
      health.update(overview.cluster);
      latency.update(overview, timeMillis);
      zones.update(overview.cluster.nodes);
      const placeholder = createElement(
        "li",
        { class: "empty" },
        overview.history_error ? "Unavailable." : "No recent event.",
      );
      updateChildren(events, ...(overview.events?.toReversed().map(createEventItem) ?? [placeholder]));
    },
  };
}

/** @param {api.Event} event */
function createEventItem(event) {
  const time = createElement("time", {}, formatTime(event.time_ms));
  return createElement("li", {}, time, createIncarnation(event.name, event.node_id), createBadge(event.kind));
}
