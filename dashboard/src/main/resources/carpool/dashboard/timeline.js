// The link and the jobs, on one axis of time.

const LINK_KINDS = { frames: "Coded frames", pulls: "Pulls", copies: "Output copies" };
const TICK_MILLIS = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 21600, 86400].map((s) => s * 1000);
const MOST_TICKS = 8;
/** A deadline that is further than this many nights' lengths away would squeeze the night flat. */
const FARTHEST_DEADLINE = 2.5;

const stepBytes = (step) => step.frames + step.pulls + step.copies;
const bitsPerStepByte = (link) => 8000 / link.step_millis;

function timeAxis(night, now) {
  const start = night.submitted_millis;
  const work = Math.max(1000, (night.finish_millis ?? now + (now - start)) - start);
  const due = (night.deadline_millis ?? start) - start;
  const span = 1.04 * (due <= FARTHEST_DEADLINE * work ? Math.max(work, due) : work);
  const step = TICK_MILLIS.find((millis) => span / millis <= MOST_TICKS) ?? span;
  const zone = new Date(start).getTimezoneOffset() * MINUTE;
  const ticks = [];
  for (let at = Math.ceil((start - zone) / step) * step + zone; at < start + span; at += step) ticks.push(at);
  return { ticks, label: (millis) => clock(millis, step < MINUTE), part: (millis) => (millis - start) / span };
}

const between = (axis, from, to) => `left:${percent(axis.part(from))};width:${percent(axis.part(to) - axis.part(from))}`;

/** The lines that run down through the link's chart and all the jobs. */
function markers(night, now, axis) {
  const marker = (kind, millis, label) => {
    const part = axis.part(millis);
    return h(`div.marker.${kind}.${part > 0.25 ? "leftward" : ""}.${part > 1 ? "beyond" : ""}`,
      { style: `left:${percent(part)}` }, h("span", `${label} ${timeIn(night, millis)}${part > 1 ? " →" : ""}`));
  };
  return h(
    "div.markers",
    axis.ticks.map((at) => h("div.gridline", { style: `left:${percent(axis.part(at))}` })),
    night.deadline_millis && h("div.overtime", { style: `left:${percent(axis.part(night.deadline_millis))}` }),
    !night.finished && marker("now", now, "Now"),
    night.finish_millis && marker("finish", night.finish_millis, night.finished ? "Ended" : "Expected"),
    night.deadline_millis && marker("deadline", night.deadline_millis, "Deadline"),
  );
}

/** The least round number that is no smaller. */
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 1.2, 1.5, 2, 3, 4, 5, 6, 8, 10].find((digit) => digit * power >= value);
}

function linkRow(link, axis) {
  const bits = bitsPerStepByte(link);
  const top = roundUp(Math.max(1000, ...link.steps.map((step) => stepBytes(step) * bits)));
  const time = (index) => link.first_millis + index * link.step_millis;
  const kinds = Object.keys(LINK_KINDS);
  const area = (kind, layer) => {
    const edge = link.steps.map((step, index) => {
      const height = (sum(kinds.slice(0, layer + 1), (below) => step[below]) * bits) / top;
      return `V${1 - height}H${axis.part(time(index + 1))}`;
    });
    return h(`path.${kind}`, { d: `M0 1${edge.join("")}V1Z` });
  };
  const slice = (step, index) => h("i.slice", {
    style: between(axis, time(index), time(index + 1)),
    tip: lines(clock(time(index), true), kinds.map((kind) => `${LINK_KINDS[kind]}: ${rate(step[kind] * bits)}`)),
  });
  return h(
    "div.row.link",
    h("div.scale", h("small", rate(top)), h("h2", "Link"), h("small", "0")),
    h("div.track", h("svg", { viewBox: "0 0 1 1", preserveAspectRatio: "none" }, kinds.map(area).reverse()), link.steps.map(slice)),
    h("div.legend", kinds.map((kind) =>
      h("div", key(kind, LINK_KINDS[kind]), h("b", bytes(sum(link.steps, (step) => step[kind])))))),
  );
}

function headings(axis) {
  return h(
    "div.row.headings",
    h("h2", "Jobs"),
    h("div.track", axis.ticks.filter((at) => Math.abs(axis.part(at) - 0.5) < 0.47)
      .map((at) => h("small.tick", { style: `left:${percent(axis.part(at))}` }, axis.label(at)))),
    h("div.cost", h("small", "Shuffle"), h("small", key("measured", "Measured")), h("small", key("computed", "Computed")),
      h("small", key("uncoded", "Uncoded")), h("small", "Gain")),
  );
}

const taskTime = (seconds) => (seconds < 10 ? `${seconds.toFixed(1)} s` : duration(1000 * seconds));
const taskTimes = (stage) => `longest task ${taskTime(stage.longest_task_seconds)}, median ${taskTime(stage.median_task_seconds)}`;

/** The words after a job's bar. */
function caption(job) {
  if (job.state === "running" && job.progress != null) return `${Math.floor(100 * job.progress)}%`;
  if (job.state === "complete") return job.hot_keys.length ? "hot keys" : "";
  return job.ended_millis ? job.state : job.remark;
}

function jobBars(job, night, now, axis) {
  const end = job.ended_millis ?? now;
  const start = Math.max(night.submitted_millis, job.started_millis ?? end);
  return [
    h("i.waiting", { style: between(axis, night.submitted_millis, start) }),
    (job.started_millis || job.ended_millis) && h("i.bar", { style: between(axis, start, end) }),
    h("small.done", { style: `left:${percent(axis.part(end))}` }, caption(job)),
  ];
}

function jobCost(job, mostBytes) {
  const figures = [job.measured_bytes, job.computed_bytes, job.uncoded_bytes];
  if (!figures.some(Boolean)) return h("div.cost");
  const [measured, computed, uncoded] = figures.map((count) => percent(count / mostBytes));
  return h(
    "div.cost",
    h("div.bullet", h("i.uncoded", { style: `width:${uncoded}` }), h("i.measured", { style: `width:${measured}` }),
      h("i.computed", { style: `left:${computed}` })),
    figures.map((count) => h("span", bytes(count))),
    h("b", gain(job.uncoded_bytes, job.measured_bytes)),
  );
}

function jobRows({ night, jobs, pods, taken_millis: now }, axis) {
  const mostBytes = Math.max(...jobs.flatMap((job) => [job.measured_bytes, job.uncoded_bytes]));
  const turn = (job) => Math.round((job.started_millis ?? job.ended_millis ?? Number.MAX_VALUE) / 1000);
  return [...jobs].sort((a, b) => turn(a) - turn(b) || a.name.localeCompare(b.name)).map((job) => {
    const pod = pods.length > 1 && job.pod != null && `pod ${job.pod}`;
    const tip = lines(
      `${job.name}: ${job.state}${pod ? ` in ${pod}` : ""}`,
      job.started_millis && `From ${clock(job.started_millis, true)}, for ${duration((job.ended_millis ?? now) - job.started_millis)}`,
      job.copy_bytes && `Its output's second copy cost ${bytes(job.copy_bytes)}`,
      job.remark,
      job.hot_keys.map((sentence) => `It ${sentence}`),
      job.stages.map((stage) => `${stage.description}: ${taskTimes(stage)}`),
    );
    return h(`div.row.job.${job.state}`, { tip },
      h("div.name", h("span", job.name), pod && h("small", pod)),
      h("div.track", jobBars(job, night, now, axis)),
      jobCost(job, mostBytes));
  });
}

function timeline(snapshot) {
  const { night, link, taken_millis: now } = snapshot;
  if (!night) return null;
  const axis = timeAxis(night, now);
  return h("section.card.scrolls",
    h("div.timeline", markers(night, now, axis), linkRow(link, axis), headings(axis), jobRows(snapshot, axis)));
}
