// The nodes, by pod and class. Each is two gauges, so that hundreds fit on a screen.

/** Up to this many, there is room for each node's name. */
const MOST_NODES_NAMED = 48;
const RESOURCES = { disk: "Disk", memory: "Memory" };
const NEARLY_FULL = 0.9;

const used = (nodes, resource) => sum(nodes, (node) => node.vitals?.[`${resource}_bytes`] ?? 0);
const room = (nodes, resource) => sum(nodes, (node) => node[`${resource}_bytes`]);
const usage = (nodes, resource) => `${bytes(used(nodes, resource))} of ${bytes(room(nodes, resource))}`;

/** As [class, its nodes], the smallest class first. */
function byClass(nodes) {
  const classes = new Map();
  for (const node of [...nodes].sort((a, b) => a.memory_bytes - b.memory_bytes)) {
    classes.set(node.class, [...(classes.get(node.class) ?? []), node]);
  }
  return [...classes];
}

/** As [rack, its nodes], by name. Empty in a pool that names no racks. */
function byRack(nodes) {
  const names = [...new Set(nodes.map((node) => node.rack).filter(Boolean))];
  names.sort((a, b) => a.localeCompare(b, "en", { numeric: true }));
  return names.map((name) => [name, nodes.filter((node) => node.rack === name)]);
}

function rackCell([name, nodes]) {
  const down = nodes.filter((node) => node.health === "DOWN");
  return h(`div.rack.${down.length ? "down" : ""}`, { tip: lines(`Rack ${name}`, down.map((node) => `${node.name} is down`)) },
    h("b", name), h("small", `${nodes.length - down.length} of ${nodes.length} up`));
}

function gauge(nodes, resource) {
  const part = used(nodes, resource) / room(nodes, resource);
  return h("span.gauge", h(`i.${resource}.${part > NEARLY_FULL ? "full" : ""}`, { style: `--part:${percent(part)}` }));
}

function nodeCell(node) {
  const tip = lines(
    `${node.name} (${node.class}): ${node.health.toLowerCase()}`,
    node.rack && `Rack: ${node.rack}`,
    node.trouble,
    node.vitals && Object.entries(RESOURCES).map(([resource, label]) => `${label}: ${usage([node], resource)}`),
    node.vitals?.missing_copies && `Lacks ${node.vitals.missing_copies} of its copies`,
  );
  return h(`div.node.${node.health.toLowerCase()}`, { tip },
    h("small", node.name), Object.keys(RESOURCES).map((resource) => gauge([node], resource)));
}

function podCard(pod, { nodes, jobs }, isLive) {
  const running = jobs.filter((job) => job.pod === pod.id && job.state === "running").map((job) => job.name);
  const mine = nodes.filter((node) => node.pod === pod.id);
  const worst = ["DOWN", "LAGGING"].find((health) => mine.some((node) => node.health === health));
  return h(
    `div.pod.${worst?.toLowerCase() ?? ""}`,
    h("header",
      h("b", { tip: `Driver: ${pod.driver ?? "none"}` }, `Pod ${pod.id}`),
      h("small", { tip: lines(running) }, running.length ? `${running.length} running` : ""),
      isLive && pod.driver && h("a", { href: `spark/${pod.id}/jobs/`, target: "_blank" }, "Spark UI")),
    h("div.classes", byClass(mine).map(([name, ofClass]) =>
      h("div", h("div", ofClass.map(nodeCell)), h("small", name)))),
  );
}

function classTotals([name, nodes]) {
  return h("div.class",
    h("b", `${nodes.length} ${name}`),
    Object.keys(RESOURCES).map((resource) => [gauge(nodes, resource), h("small", usage(nodes, resource))]));
}

function nodeMap(snapshot, isLive) {
  const racks = byRack(snapshot.nodes);
  return h(
    "section.card.nodes",
    h("header", h("h2", "Nodes"),
      h("small", Object.entries(RESOURCES).map(([resource, label]) => key(resource, label)), key("lagging", "Lagging"), key("down", "Down"))),
    h("div.totals", byClass(snapshot.nodes).map(classTotals)),
    racks.length > 0 && h("div.racks", racks.map(rackCell)),
    h(`div.pods.${snapshot.nodes.length <= MOST_NODES_NAMED ? "named" : "dense"}`, snapshot.pods.map((pod) => podCard(pod, snapshot, isLive))),
  );
}
