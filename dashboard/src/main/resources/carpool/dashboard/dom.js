// Building the page. Text never becomes markup, so a job's name or error can be anything.

/** `h("div.card", {tip: "On hover"}, children...)`. Attributes are optional; false children are left out. */
function h(selector, ...rest) {
  const [tag, ...classes] = selector.split(".");
  const element = ["svg", "path"].includes(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  classes.filter(Boolean).forEach((name) => element.classList.add(name));
  for (const [name, value] of Object.entries(rest[0]?.constructor === Object ? rest.shift() : {})) {
    element.setAttribute(name === "tip" ? "aria-label" : name, value);
  }
  element.append(...rest.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

const lines = (...texts) => texts.flat().filter(Boolean).join("\n");
const key = (kind, label) => h("span.key", h(`i.${kind}`), label);

/** The browser's own tooltips are slow, and would vanish at every refresh. */
function followWithTip(event) {
  const tip = document.getElementById("tip");
  const text = event.target.closest?.("[aria-label]")?.getAttribute("aria-label");
  tip.hidden = !text;
  tip.textContent = text ?? "";
  const fit = (at, size, room) => Math.max(0, at + 14 + size > room ? at - 14 - size : at + 14);
  tip.style.left = `${fit(event.clientX, tip.offsetWidth, innerWidth)}px`;
  tip.style.top = `${fit(event.clientY, tip.offsetHeight, innerHeight)}px`;
}
