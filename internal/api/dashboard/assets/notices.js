// Says when the page cannot be trusted, and when writes fail.

/** @import {Source} from "./source.js" */
import { createElement } from "./dom.js";
import { formatTime } from "./format.js";

/**
 * @param {Source<keyof api.Documents>} source that of the visible page
 * @param {Source<"overview">} overview
 */
export function createNotices(source, overview) {
  const notices = [];
  if (source.problem) {
    const title = source.envelope ? `Stale data from ${formatTime(source.envelope.time_ms)}` : "No data";
    notices.push(createNotice("warning", title, `${source.problem}. Retrying.`));
  } else if (!source.envelope) {
    notices.push(createElement("p", { class: "empty" }, "Loading…"));
  }
  const writes = overview.envelope?.content.cluster.writes;
  if (!overview.problem && writes?.working === false) {
    notices.push(createNotice("critical", "Writes failing", `${writes.summary}.`));
  }
  if (!overview.problem && overview.envelope?.content.cluster.controller_leader === "") {
    const effects = "Partitions with a leader keep serving. Joins, moves, topic changes and latency figures wait.";
    const origin = `this page shows the last knowledge of ${overview.envelope.content.served_by}.`;
    notices.push(createNotice("critical", "No controller leader answers", `${origin} ${effects}`));
  }
  return notices;
}

/** @type {(severity: string, title: string, text: string) => HTMLElement} */
function createNotice(severity, title, text) {
  return createElement("p", { class: `notice ${severity}` }, createElement("strong", {}, `${title}: `), text);
}
