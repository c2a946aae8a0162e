// Shows the cluster's conditions and what blocks them.

import { createElement, updateChildren } from "./dom.js";
import { formatCount } from "./format.js";
import { createFigure, createLink } from "./widgets.js";

/** @param {api.Cluster} cluster */
export function describeHealth(cluster) {
  if (!cluster.writes.working) {
    return { title: "Writes failing", severity: "critical", text: `${cluster.writes.summary}.` };
  }
  if (!cluster.controller_leader) {
    return {
      title: "No controller",
      severity: "critical",
      text: "Writes work as far as this node knows, but nothing is repaired.",
    };
  }
  // A group that is being created lacks its leader and voters for a moment.
  const creatingCount = cluster.creating_group_count;
  if (!cluster.available && (creatingCount === 0 || cluster.leaderless_group_count > creatingCount)) {
    return { title: "Unavailable", severity: "critical", text: "Writes work. Some groups have no leader." };
  }
  if (cluster.lost_object_count) {
    return { title: "Objects lost", severity: "critical", text: "Writes work. Some old records cannot be read." };
  }
  if (cluster.under_replicated_group_count > creatingCount) {
    return { title: "Degraded", severity: "warning", text: "Writes work. Some groups lack voters." };
  }
  if (!cluster.healthy) {
    return {
      title: "Changing",
      severity: "info",
      text: "Writes work. Fully replicated, and healthy once the change ends.",
    };
  }
  return {
    title: "Healthy",
    severity: "ok",
    text: `Writes work. Fully replicated and ${cluster.balanced ? "balanced" : "not yet balanced"}.`,
  };
}

export function createHealth() {
  const summary = createElement("div", { role: "status" });
  const figures = createElement("dl", { class: "figures" });
  const blockers = createElement("ul", { class: "blockers", "aria-label": "Blockers and warnings" });
  return {
    element: createElement("section", { class: "card health", "aria-label": "Health" }, summary, figures, blockers),
    /** @param {api.Cluster} cluster */
    update(cluster) {
      const { title, severity, text } = describeHealth(cluster);
      updateChildren(summary, createElement("h2", { class: severity }, title), createElement("p", {}, text));
      updateChildren(figures, ...createFigures(cluster));
      updateChildren(blockers, ...cluster.blockers.concat(cluster.warnings ?? []).map(createBlockerItem));
    },
  };
}

/** @param {api.Cluster} cluster */
function createFigures(cluster) {
  const liveCount = cluster.nodes.filter((node) => node.live).length;
  const liveLink = createLink("nodes", "", `${formatCount(liveCount)} / ${formatCount(cluster.nodes.length)}`);
  /** @type {(label: string, count: number, page: string, severity: string) => HTMLElement} */
  const createCount = (label, count, page, severity) =>
    createFigure(label, createLink(page, "", formatCount(count)), count ? severity : "");
  return [
    createFigure("Live nodes", liveLink, liveCount < cluster.nodes.length ? "warning" : ""),
    createCount("Groups", cluster.group_count, "topics", ""),
    createCount("Leaderless", cluster.leaderless_group_count, "topics", "critical"),
    createCount("Under-replicated", cluster.under_replicated_group_count, "topics", "warning"),
    createCount("Reconfiguring", cluster.reconfiguring_group_count, "moves", "info"),
    createFigure("Controller", cluster.controller_leader || "none", cluster.controller_leader ? "" : "critical"),
  ];
}

/** @param {string} sentence may have commands in backticks */
function createBlockerItem(sentence) {
  return createElement(
    "li",
    {},
    ...sentence.split("`").map((text, index) => (index % 2 ? createElement("code", {}, text) : text)),
  );
}
