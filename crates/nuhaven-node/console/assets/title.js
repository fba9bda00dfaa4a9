// The tab's title, which shows new messages and the node's condition while the tab is in the background.

const fields = { newCount: 0, warning: "" };

/** @param {Partial<typeof fields>} changes */
export function updateTitle(changes) {
  const { newCount, warning } = Object.assign(fields, changes);
  const title = [warning.toUpperCase(), newCount > 0 && `${newCount} new`, "Nuhaven"].filter(Boolean).join(" · ");
  if (document.title !== title) document.title = title;
}
