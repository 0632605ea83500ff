// The lists of live and deleted branches.

/** @import { Branch } from "./api.js" */
import { createButton, createElement, getElement, updateChildren } from "./dom.js";
import { formatCount } from "./format.js";
import { openUndeleteDialog } from "./lifecycle.js";
import { formatTime } from "./time.js";
import { buildLink, readView } from "./view.js";

/** @typedef {{branch: Branch, depth: number, children: TreeNode[]}} TreeNode */

/** A deeper branch names its parent, instead of being indented further. */
const INDENT_DEPTH_MAX = 4;
const LISTED_BRANCHES_MAX = 500;

const menu = getElement("branch-menu", HTMLDetailsElement);
const filterInput = getElement("branch-filter", HTMLInputElement);
const treeElement = getElement("branch-tree", HTMLElement);
const narrowScreen = matchMedia("(width < 800px)");

/**
 * Returns the tree in depth-first order. A branch whose parent is deleted becomes a root.
 * @param {Branch[]} branches Oldest first.
 */
function flattenTree(branches) {
  /** @type {Map<string | null, TreeNode>} */
  const nodesById = new Map();
  /** @type {TreeNode[]} */
  const roots = [];
  for (const branch of branches) {
    const parent = nodesById.get(branch.parent_id);
    const node = { branch, depth: parent ? parent.depth + 1 : 0, children: [] };
    (parent?.children ?? roots).push(node);
    nodesById.set(branch.branch_id, node);
  }
  const nodes = [];
  const stack = roots.reverse();
  for (let node = stack.pop(); node; node = stack.pop()) {
    nodes.push(node);
    stack.push(...node.children.reverse());
  }
  return nodes;
}

/** @param {TreeNode} node */
function renderLiveBranch({ branch: { branch, parent, created_at, expires_at }, depth }) {
  const link = createElement("a", { href: buildLink({ branch }), "data-key": branch }, branch);
  if (branch === readView().branch) link.setAttribute("aria-current", "page");
  if (depth > INDENT_DEPTH_MAX)
    link.append(createElement("small", { title: parent ?? "" }, `from ${parent}`));
  const time = formatTime(expires_at ?? created_at).slice(0, -3);
  link.append(createElement("small", {}, `${expires_at ? "expires" : "created"} ${time}`));
  const item = createElement("li", {}, link);
  item.style.setProperty(
    "--depth",
    String(filterInput.value ? 0 : Math.min(depth, INDENT_DEPTH_MAX)),
  );
  return item;
}

/** @param {{branch: Branch}} entry */
function renderDeletedBranch(entry) {
  const { branch, branch_id, deleted_at = "" } = entry.branch;
  const openDialog = () => openUndeleteDialog(entry.branch);
  return createElement(
    "li",
    {},
    createElement("span", {}, branch, createElement("small", {}, formatTime(deleted_at))),
    createButton("Undelete", openDialog, { class: "quiet", "data-key": branch_id }),
  );
}

/**
 * @template {{branch: Branch}} Entry
 * @param {Entry[]} entries
 * @param {(entry: Entry) => HTMLElement} renderEntry
 */
function renderFilteredList(entries, renderEntry) {
  const filter = filterInput.value.trim().toLowerCase();
  const matches = entries.filter(({ branch }) => branch.branch.toLowerCase().includes(filter));
  const list = createElement("ul", {}, ...matches.slice(0, LISTED_BRANCHES_MAX).map(renderEntry));
  if (list.children.length < entries.length) {
    list.append(
      createElement(
        "li",
        { class: "hint" },
        `${list.children.length} of ${formatCount(entries.length)} shown`,
      ),
    );
  }
  return list;
}

/**
 * @param {Branch[]} branches
 * @param {Branch[]} deletedBranches
 */
export function showBranchLists(branches, deletedBranches) {
  const ordered = deletedBranches.toSorted(
    (left, right) => Date.parse(left.deleted_at ?? "") - Date.parse(right.deleted_at ?? ""),
  );
  const recoverable = ordered.map((branch) => ({ branch })).reverse();
  const getSelectedLink = () => treeElement.querySelector("[aria-current]");
  const previousName = getSelectedLink()?.getAttribute("data-key");
  updateChildren(treeElement, renderFilteredList(flattenTree(branches), renderLiveBranch));
  updateChildren(
    getElement("deleted-branches", HTMLElement),
    renderFilteredList(recoverable, renderDeletedBranch),
  );
  if (menu.open && previousName !== readView().branch)
    getSelectedLink()?.scrollIntoView({ block: "nearest" });
  getElement("branch-count", HTMLElement).textContent = formatCount(branches.length);
  getElement("deleted-count", HTMLElement).textContent = formatCount(recoverable.length);
  getElement("deleted-menu", HTMLElement).hidden = recoverable.length === 0;
  filterInput.oninput = () => showBranchLists(branches, deletedBranches);
}

function resetMenu() {
  menu.open = !narrowScreen.matches;
}

treeElement.addEventListener("click", resetMenu);
narrowScreen.addEventListener("change", resetMenu);
getElement("skip-branches", HTMLElement).addEventListener("click", () =>
  getElement("branch-name", HTMLElement).focus(),
);
resetMenu();
