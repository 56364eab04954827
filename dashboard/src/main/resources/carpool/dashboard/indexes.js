// The tables' indexes, and what the night's finished jobs had of each.

function indexRow(index) {
  const count = index.readers.length;
  return [
    h("b", index.name),
    h("span", index.bytes ? bytes(index.bytes) : "not built"),
    h("span", { tip: lines(index.readers) }, count ? `read by ${count} ${count === 1 ? "job" : "jobs"}` : "not read in this night"),
    h("span", index.saved_bytes ? `${bytes(index.saved_bytes)} not shuffled` : ""),
  ];
}

function indexList({ indexes }) {
  return indexes.length > 0 && h("section.card", h("header", h("h2", "Indexes")), h("div.indexes", indexes.map(indexRow)));
}
