// Shows the page that the URL's fragment names, and refreshes its documents while the tab is visible.

import { createConsumersPage } from "./consumers.js";
import { getElement, updateChildren } from "./dom.js";
import { formatTime } from "./format.js";
import { describeHealth } from "./health.js";
import { createMovesPage } from "./moves.js";
import { createNodesPage } from "./nodes.js";
import { createNotices } from "./notices.js";
import { createOverviewPage } from "./overview.js";
import { Source } from "./source.js";
import { createStoragePage } from "./storage.js";
import { createTopPage } from "./top.js";
import { createTopicsPage } from "./topics.js";

/**
 * @template Content
 * @typedef {object} Page
 * @property {HTMLElement[]} elements
 * @property {(content: Content, timeMillis: number) => void} update
 * @property {() => string} [getDependencyKey] changes with the inputs of `update` other than its content
 * @property {Record<string, {filter: string, focusFilter: () => void}>} [tables] by the parameter of the fragment that
 *   holds their filter. Links to some of the page's rows set the parameter "filter".
 */

const overview = new Source("overview");
const routes = [
  createRoute("#overview", overview, createOverviewPage()),
  createRoute("#top", new Source("top"), createTopPage()),
  createRoute("#nodes", overview, createNodesPage()),
  createRoute("#moves", new Source("moves"), createMovesPage()),
  createRoute("#topics", new Source("topics"), createTopicsPage(overview)),
  createRoute("#storage", new Source("storage"), createStoragePage()),
  createRoute("#consumers", new Source("consumers"), createConsumersPage()),
];
let route = routes[0];

/**
 * @template {keyof api.Documents} Name
 * @param {string} hash
 * @param {Source<Name>} source
 * @param {Page<api.Documents[Name]>} page
 */
function createRoute(hash, source, page) {
  /** @type {unknown} */
  let renderedEnvelope;
  let renderedKey = "";
  function update() {
    const key = page.getDependencyKey?.() ?? "";
    if (source.envelope && (source.envelope !== renderedEnvelope || key !== renderedKey)) {
      renderedKey = key;
      renderedEnvelope = source.envelope;
      page.update(source.envelope.content, source.envelope.time_ms);
    }
  }
  return { ...page, hash, source, update };
}

function followLocation() {
  const [hash, query] = location.hash.split("?");
  route = routes.find((candidate) => candidate.hash === hash) ?? routes[0];
  getElement("page").replaceChildren(...route.elements);
  renderPage();
  const parameters = new URLSearchParams(query);
  for (const [name, table] of Object.entries(route.tables ?? {})) {
    table.filter = parameters.get(name) ?? (name === "filter" ? "" : table.filter);
  }
  if (parameters.get("filter")) {
    route.tables?.filter.focusFilter();
  }
  storeFilters();
  refreshSources();
}

/** Puts the page's filters into the URL and into its link, so that they outlast a reload or a visit to another page. */
function storeFilters() {
  const filters = Object.entries(route.tables ?? {}).map(([name, table]) => [name, table.filter]);
  const query = new URLSearchParams(filters.filter(([, filter]) => filter)).toString();
  const fragment = query ? `${route.hash}?${query}` : route.hash;
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.getAttribute("href")?.split("?")[0] === route.hash ? "page" : null;
    if (link.ariaCurrent) {
      link.setAttribute("href", fragment);
    }
  }
  if (route.tables && location.hash !== fragment) {
    history.replaceState(null, "", fragment);
  }
}

function refreshSources() {
  if (!document.hidden) {
    overview.refreshIfDue(renderPage);
    route.source.refreshIfDue(renderPage);
  }
}

function renderPage() {
  const page = getElement("page");
  page.hidden = !route.source.envelope;
  page.classList.toggle("stale", route.source.problem !== "");
  updateChildren(getElement("notices"), ...createNotices(route.source, overview));
  route.update();
  if (overview.envelope) {
    const { cluster, served_by } = overview.envelope.content;
    const time = formatTime((route.source.envelope ?? overview.envelope).time_ms);
    updateChildren(getElement("source"), `Cluster ${cluster.cluster_id.slice(0, 8)} · from ${served_by} at `, time);
    document.title = `${overview.problem ? "Stale" : describeHealth(cluster).title} · churnlog`;
  }
}

addEventListener("hashchange", followLocation);
getElement("page").addEventListener("input", storeFilters);
setInterval(refreshSources, 200);
followLocation();
