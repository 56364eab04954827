// The top of the page: will the night make its window, and if not, what is wrong?

const MOST_PROBLEMS_LISTED = 6;
const OUTLOOKS = {
  ON_TIME: ["good", "On time"],
  AT_RISK: ["warn", "Cutting it close"],
  LATE: ["bad", "Running late"],
  UNKNOWN: ["calm", "Running"],
};
const ENDINGS = { ON_TIME: ["good", "Finished in time"], LATE: ["bad", "Finished late"], UNKNOWN: ["good", "Finished"] };

/** The tone and the headline. */
function verdict(night, jobs) {
  const [tone, words] = (night.finished ? ENDINGS : OUTLOOKS)[night.verdict];
  const short = tally(jobs, "state", ["failed", "cancelled"]);
  if (!short) return [tone, words];
  const isBad = tone === "bad" || (night.finished && jobs.some((job) => job.state === "failed"));
  return [isBad ? "bad" : "warn", `${words}; ${short}`];
}

function forecast(night) {
  const { finish_millis: finish, deadline_millis: deadline } = night;
  const due = deadline && `the ${timeIn(night, deadline)} deadline`;
  if (!finish) return `Too early for an estimate${due ? ` against ${due}` : ""}.`;
  const when = `${night.finished ? "Ended" : "Expected to end"} at ${timeIn(night, finish)}`;
  if (!deadline) return `${when}. It has no deadline.`;
  return `${when}, ${duration(deadline - finish)} ${finish > deadline ? "after" : "before"} ${due}.`;
}

function basis(night) {
  if (!night.finish_millis) return "";
  return night.precedented ? ". Judged by that pace and by earlier runs." : ". A rough guess: these jobs have no earlier runs to go by.";
}

function hero({ night, jobs, taken_millis: now }) {
  if (!night) {
    return h("div.hero.calm", h("h1", "No night yet"), h("p", "Submit one with ", h("code", "carpool run"), "."));
  }
  const [tone, headline] = verdict(night, jobs);
  const elapsed = duration((night.finished ? night.finish_millis : now) - night.submitted_millis);
  return h(
    `div.hero.${tone}`,
    h("h1", headline),
    h("p", forecast(night)),
    h("div.meter", h("i", { style: `width:${percent(night.progress)}` })),
    h("small", night.finished ? `Took ${elapsed}` : `${Math.floor(100 * night.progress)}% of the work in ${elapsed}${basis(night)}`),
  );
}

const tile = (label, value, note) => h("div.tile", h("small", label), h("b", value), h("small", note));

function tally(items, field, values) {
  const counts = values.map((value) => [items.filter((item) => item[field] === value).length, value]);
  return counts.filter(([count]) => count).map(([count, value]) => `${count}\u00a0${value.toLowerCase()}`).join(", ");
}

function tiles({ night, jobs, link, nodes, pods }) {
  const measured = sum(jobs, (job) => job.measured_bytes);
  const uncoded = sum(jobs, (job) => job.uncoded_bytes);
  const isRunning = night && !night.finished;
  const steps = isRunning ? link.steps.slice(-3) : link.steps;
  return [
    tile("Jobs complete", `${jobs.filter((job) => job.state === "complete").length} of ${jobs.length}`,
      tally(jobs, "state", ["failed", "cancelled", "running", "queued"]) || "none waiting"),
    tile("Coding gain", gain(uncoded, measured) || "–",
      measured ? `${bytes(measured)} for ${bytes(uncoded)} uncoded` : "counted as jobs end"),
    tile(isRunning ? "Link now" : "Link, on average", rate(sum(steps, stepBytes) * bitsPerStepByte(link) / (steps.length || 1)),
      `${bytes(sum(link.steps, stepBytes))} this night`),
    tile("Nodes up", `${nodes.filter((node) => node.health !== "DOWN").length} of ${nodes.length}`,
      tally(nodes, "health", ["DOWN", "LAGGING"]) || (pods.length > 1 ? `in ${pods.length} pods` : "none lagging")),
  ];
}

function problems({ quorum, jobs, nodes, pods }) {
  const named = (health) => nodes.filter((node) => node.health === health);
  const lostRacks = byRack(nodes).filter(([, its]) => its.length > 1 && its.every((node) => node.health === "DOWN"));
  const isInLostRack = (node) => lostRacks.some(([name]) => name === node.rack);
  const all = [
    ...(quorum ? [] : [["bad", "ZooKeeper", "does not answer: jobs wait, and are shown as last seen"]]),
    ...lostRacks.map(([name, its]) => ["bad", `Rack ${name}`, `is down, with all its ${its.length} nodes`]),
    ...jobs.filter((job) => job.state === "failed").map((job) => ["bad", job.name, `failed: ${job.remark}`]),
    ...pods.filter((pod) => quorum && !pod.driver).map((pod) => ["warn", `Pod ${pod.id}`, "has no driver"]),
    ...named("LAGGING").map((node) => ["warn", node.name, `in pod ${node.pod} is lagging: ${node.trouble}`]),
    ...named("DOWN").filter((node) => !isInLostRack(node)).map((node) => ["bad", node.name, `in pod ${node.pod} is down`]),
  ];
  const unlisted = all.slice(MOST_PROBLEMS_LISTED);
  return all.length > 0 && h(
    "ul.problems.card",
    all.slice(0, MOST_PROBLEMS_LISTED).map(([tone, who, what]) => h(`li.${tone}`, { tip: `${who} ${what}` }, h("b", who), ` ${what}`)),
    unlisted.length > 0 && h("li.calm", `${unlisted.length} more: ${unlisted.map(([, who]) => who).join(", ")}`),
  );
}

const summary = (snapshot) => [h("section.summary", hero(snapshot), tiles(snapshot)), problems(snapshot)];
