// Draws the snapshot that came with the page and, unless the page is a saved one, keeps it fresh.

const REFRESH_MILLIS = 2000;
const PATIENCE_MILLIS = 15_000;

const embedded = (id) => JSON.parse(document.getElementById(id).textContent);
const mirrors = embedded("mirrors");
const isLive = mirrors !== null;

function draw(snapshot) {
  const { night, taken_millis: now } = snapshot;
  const scrolled = document.querySelector(".scrolls")?.scrollLeft;
  const masthead = h("header.masthead",
    h("b", "Carpool"),
    h("span", night ? `${night.name || "Night"} · ${day(night.submitted_millis)}, from ${clock(night.submitted_millis)}` : ""),
    h("small", isLive ? `As of ${clock(now, true)}` : `Saved ${day(now)}, ${clock(now)}`));
  document.querySelector("main").replaceChildren(
    ...[masthead, ...summary(snapshot), timeline(snapshot), indexList(snapshot), nodeMap(snapshot, isLive)].filter(Boolean));
  document.querySelector(".scrolls")?.scrollTo(scrolled, 0);
  document.title = `${document.querySelector("h1").textContent} · Carpool`;
}

const get = (url, options) => fetch(url, { signal: AbortSignal.timeout(PATIENCE_MILLIS), ...options });

/** Goes to the first other site that answers, unless this page came through a door or a tunnel. */
async function turnToMirror() {
  const others = mirrors.filter((link) => new URL(link).origin !== location.origin);
  if (others.length < mirrors.length) {
    const answering = others.map((link) => get(new URL("/", link), { mode: "no-cors" }).then(() => link));
    await Promise.any(answering).then((link) => location.replace(link), () => {});
  }
}

async function refresh() {
  const banner = document.getElementById("lost");
  try {
    const response = await get("snapshot.json");
    if (!response.ok) throw new Error(await response.text());
    draw(await response.json());
    banner.hidden = true;
  } catch (failure) {
    banner.textContent = `No contact with the pool, so this page is out of date. (${failure.message})`;
    banner.hidden = false;
    await turnToMirror();
  }
}

/** A hidden tab costs the pool nothing. */
async function keepFresh() {
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, REFRESH_MILLIS));
    if (!document.hidden) await refresh();
  }
}

draw(embedded("snapshot"));
addEventListener("mousemove", followWithTip);
if (isLive) keepFresh();
