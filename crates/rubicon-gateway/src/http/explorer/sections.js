// Keeps each section of a page current, or marks it as stale.

import { createElement, createLine, updateChildren } from "./elements.js";
import { formatTime } from "./formats.js";
import { RequestError, sleep, waitUntilVisible } from "./requests.js";

const REFRESH_INTERVAL_MS = 1800;
/** A section whose update takes longer is marked as stale. */
const SLOW_UPDATE_MS = 3000;
const MAX_CLICK_DURATION_MS = 3000;
const CLICK_POLL_INTERVAL_MS = 50;

/** A link that moved or disappeared while it was pressed would lose the click. */
async function waitForClickEnd() {
  const deadlineMs = performance.now() + MAX_CLICK_DURATION_MS;
  while (document.querySelector("#page a:active") && performance.now() < deadlineMs) await sleep(CLICK_POLL_INTERVAL_MS);
}

/** @param {Section} section @param {HTMLElement} notice @param {HTMLElement} content @param {AbortSignal} signal */
async function refreshSection({ subject, load }, notice, content, signal) {
  let [updateTimeMs, hasFailed] = [0, false];
  /** @param {string} label @param {string} cause */
  const showProblem = (label, cause) => {
    const age = content.hasChildNodes() ? ` Last updated at ${formatTime(updateTimeMs)}.` : "";
    updateChildren(notice, [createLine("warning", label, `: ${cause}.${age}`)]);
    content.classList.add("stale");
  };
  while (!signal.aborted) {
    const timer = setTimeout(() => hasFailed || showProblem(`${subject} is delayed`, "the servers have not responded yet"), SLOW_UPDATE_MS);
    try {
      const children = await load(signal).finally(() => clearTimeout(timer));
      await waitForClickEnd();
      [updateTimeMs, hasFailed] = [Date.now(), false];
      updateChildren(content, children);
      notice.replaceChildren();
      content.classList.remove("stale");
    } catch (error) {
      if (signal.aborted) return;
      hasFailed = true;
      if (!(error instanceof RequestError)) reportError(error);
      showProblem(`${subject} is unavailable`, error instanceof RequestError ? error.message : "the response cannot be displayed");
    }
    await sleep(REFRESH_INTERVAL_MS);
    if (document.hidden) content.classList.add("stale");
    await waitUntilVisible();
  }
}

/** Returns an element that shows `section` until `signal` is aborted. @param {Section} section @param {AbortSignal} signal */
export function startSection(section, signal) {
  const [notice, content] = [createElement("div", "", createElement("p", "muted", "Loading…")), createElement("div", "content")];
  notice.role = "status";
  refreshSection(section, notice, content, signal);
  return createElement("div", "", notice, content);
}
