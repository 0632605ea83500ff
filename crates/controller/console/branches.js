// The branch tree.

/** @import { Branch } from "./api.js" */
import { createElement } from "./dom.js";
import { formatTime } from "./format.js";

/**
 * A branch whose parent is deleted becomes a root.
 * @param {Branch[]} branches Oldest first.
 * @param {string} selectedName
 * @param {(name: string) => string} buildLink
 */
export function renderBranchTree(branches, selectedName, buildLink) {
  const roots = createElement("ul");
  /** @type {Map<string | null, HTMLElement>} */
  const items = new Map();
  for (const branch of branches) {
    const link = createElement("a", { href: buildLink(branch.branch) }, branch.branch);
    if (branch.branch === selectedName) link.setAttribute("aria-current", "page");
    const note = branch.expires_at
      ? `expires ${formatTime(branch.expires_at).slice(0, -3)}`
      : `created ${formatTime(branch.created_at).slice(0, -3)}`;
    link.append(createElement("small", {}, note));
    const item = createElement("li", {}, link);
    // A parent is older than its children, so a later branch of the same name is not the parent.
    const parent = items.get(branch.parent);
    const list = parent && (parent.querySelector("ul") ?? parent.appendChild(createElement("ul")));
    (list ?? roots).append(item);
    items.set(branch.branch, item);
  }
  return roots;
}

/** @param {Branch} branch */
export function describeOrigin(branch) {
  const parts = [`Created ${formatTime(branch.created_at)}`];
  if (branch.parent) parts.push(` from ${branch.parent}`);
  if (branch.last_inherited_commit) {
    parts.push(`, with its commits up to ${formatTime(branch.last_inherited_commit)}`);
  }
  return parts.join("");
}
