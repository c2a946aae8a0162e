// Shows all nodes by zone: as labelled tiles in a small cluster, and as one square each in a large one.

import { createElement, updateChildren } from "./dom.js";
import { formatCount } from "./format.js";
import { compareText, quoteName } from "./rows.js";
import { createCard, createIncarnation, createLink, getSeverity } from "./widgets.js";

const MAX_TILE_COUNT = 24;

/**
 * Returns what is wrong with `node`, followed by its state. "active" appears only alone.
 * @param {api.Node} node
 */
export function listNodeStates(node) {
  const problems = node.live ? (node.problems ?? []) : ["unreachable", ...(node.problems ?? [])];
  return problems.length > 0 && node.state === "active" ? problems : [...problems, node.state];
}

/** @param {api.Node} node */
export function getNodeState(node) {
  return listNodeStates(node)[0];
}

export function createZones() {
  const list = createElement("div", { class: "zones" });
  return {
    element: createCard("Nodes by zone", "", list),
    /** @param {api.Node[]} nodes */
    update(nodes) {
      const sorted = nodes.toSorted((a, b) => compareText(a.zone, b.zone) || compareText(a.name, b.name));
      const createNode = nodes.length <= MAX_TILE_COUNT ? createTile : createSquare;
      const zones = [...Map.groupBy(sorted, (node) => node.zone)].map(([zone, members]) => {
        const title = createElement("h3", {}, zone ? createLink("nodes", quoteName(zone), zone) : "No zone");
        const counts = createElement("small", {}, formatStateCounts(members));
        return createElement(
          "div",
          {},
          title,
          counts,
          createElement("div", { class: "nodes" }, ...members.map(createNode)),
        );
      });
      updateChildren(list, ...zones);
    },
  };
}

/** @param {api.Node[]} nodes */
function formatStateCounts(nodes) {
  const groups = [...Map.groupBy(nodes, getNodeState)].sort(([a], [b]) => compareText(a, b));
  return groups.map(([state, members]) => `${formatCount(members.length)} ${state}`).join(" · ");
}

/** @param {api.Node} node */
function createTile(node) {
  const state = getNodeState(node);
  const counts = `${formatCount(node.replica_count)} replicas · leads ${formatCount(node.leader_count)}`;
  const label = createElement("em", {}, state === "active" ? "" : listNodeStates(node).join(", "));
  const tile = createLink(
    "nodes",
    quoteName(node.name),
    createIncarnation(node.name, node.node_id),
    label,
    createElement("small", {}, counts),
  );
  tile.className = `tile ${getSeverity(state)}`;
  return tile;
}

/** @param {api.Node} node */
function createSquare(node) {
  const state = getNodeState(node);
  return createElement("i", {
    class: `square ${getSeverity(state)}`,
    title: `${node.name} #${node.node_id}: ${listNodeStates(node).join(", ")}`,
  });
}
