// The charts, drawn by ECharts in the colours of the style sheet.

import { count, time } from "./format.js";
import {
  forceCollide,
  forceLink,
  forceManyBody,
  forceSimulation,
  forceX,
  forceY,
  html,
  initChart,
  useEffect,
  useMemo,
  useRef,
} from "./libraries.js";
import { Quiet } from "./parts.js";

const HUES = 8;
const LAYOUT_STEPS = 300;

const style = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`);

/** The style sheet's hues, and past those as many more as are needed. */
export const hue = (index) =>
  index < HUES ? style(`hue-${index}`) : `hsl(${(index * 137) % 360}, 40%, 58%)`;

/** Tooltips are drawn on the canvas, so a tenant's table name can never be taken for markup. */
const base = (tooltip) => ({
  animation: false,
  textStyle: { fontFamily: style("font") },
  tooltip: {
    renderMode: "richText",
    confine: true,
    backgroundColor: style("card"),
    borderColor: style("line"),
    textStyle: { color: style("ink"), fontSize: 12, fontFamily: style("font") },
    ...tooltip,
  },
});

function Chart({ option, label, shape }) {
  const [element, chart] = [useRef(), useRef()];
  useEffect(() => {
    chart.current = initChart(element.current);
    const observer = new ResizeObserver(() => chart.current.resize());
    observer.observe(element.current);
    return () => {
      observer.disconnect();
      chart.current.dispose();
    };
  }, []);
  useEffect(() => void chart.current.setOption(option), [option]);
  return html`<div class="chart ${shape}" role="img" aria-label=${label} ref=${element} />`;
}

/**
 * One line for each of `lines`, which maps a name to what it takes from a period's traffic.
 * The `goal` is a dashed level, and the axis reaches at least to it or to `top`.
 */
export function Timeline({ label, periods, lines, format, goal, top = goal?.value ?? 0 }) {
  if (periods.length < 2) {
    return html`<div class="chart wide"><${Quiet}>Too early to tell.<//></div>`;
  }
  const axis = { axisLine: { show: false }, axisTick: { show: false } };
  const labels = { color: style("faint"), fontSize: 11, hideOverlap: true };
  const series = Object.entries(lines).map(([name, read], index) => ({
    name,
    type: "line",
    color: hue(index),
    symbol: "circle",
    symbolSize: 1.6,
    showAllSymbol: true,
    lineStyle: { width: 1.6 },
    areaStyle: { opacity: index === 0 ? 0.08 : 0 },
    data: periods.map(({ unix_seconds, traffic }) => [unix_seconds * 1000, read(traffic) ?? null]),
  }));
  series[0].markLine = goal && {
    silent: true,
    symbol: "none",
    lineStyle: { color: style("faint"), type: [4, 4] },
    label: { ...labels, position: "insideStartTop", formatter: goal.name },
    data: [{ yAxis: goal.value }],
  };
  const highest = Math.max(top, ...series.flatMap((line) => line.data.map(([, value]) => value)));
  const { max, interval } = roundScale(highest || 1);
  const option = {
    ...base({ trigger: "axis", valueFormatter: format }),
    grid: { left: 54, right: 12, top: 18, bottom: 22 },
    xAxis: {
      ...axis,
      type: "time",
      splitNumber: 4,
      minInterval: 60_000,
      axisLabel: { ...labels, formatter: "{HH}:{mm}" },
      axisPointer: { label: { formatter: ({ value }) => time(value / 1000) } },
    },
    yAxis: {
      ...axis,
      min: 0,
      max,
      interval,
      axisLabel: { ...labels, formatter: format },
      splitLine: { lineStyle: { color: style("line") } },
    },
    series,
  };
  return html`<${Chart} label=${label} option=${option} shape="wide" />`;
}

/** At most four round steps that reach to `highest`. */
function roundScale(highest) {
  const power = 10 ** Math.floor(Math.log10(highest / 4));
  const interval = [1, 2, 2.5, 5, 10].map((it) => it * power).find((it) => it * 4 >= highest);
  return { interval, max: Math.ceil(highest / interval - 1e-9) * interval };
}

/** Rows as dots in the colours of their partitions. An edge that crosses partitions stands out. */
export function Graph({ graph: { rows, edges } }) {
  const option = useMemo(() => {
    const links = edges.map(([source, target]) => {
      const crosses = rows[source].partition !== rows[target].partition;
      return { source, target, lineStyle: { color: style(crosses ? "bad" : "faint") } };
    });
    const data = arrange(rows, edges).map(({ x, y, radius, table, partition, uses }) => ({
      x,
      y,
      value: `A row of ${table}, used by ${count(uses, "sampled transaction")}`,
      symbolSize: radius * 2,
      itemStyle: { color: hue(partition) },
    }));
    const inset = { left: 16, right: 16, top: 16, bottom: 16, preserveAspect: true };
    return {
      // A space of no width keeps a brace from being read as markup.
      ...base({ formatter: ({ value }) => value?.replaceAll("{", "{\u200b") }),
      series: [{ type: "graph", ...inset, data, links, lineStyle: { opacity: 0.55 } }],
    };
  }, [rows, edges]);
  const partitions = new Set(rows.map((row) => row.partition));
  const label = `${count(rows.length, "row")} in ${count(partitions.size, "partition")}`;
  return html`<${Chart} label=${label} option=${option} shape="tall" />`;
}

/** The forces know nothing of partitions, so a clump of one colour is the cut's own doing. */
function arrange(rows, edges) {
  const most = Math.max(...rows.map((row) => row.uses), 8);
  const dots = rows.map((row) => ({ ...row, radius: 3.5 + 5 * Math.sqrt(row.uses / most) }));
  const links = edges.map(([source, target]) => ({ source, target }));
  forceSimulation(dots)
    .force("links", forceLink(links).distance(22))
    .force("charge", forceManyBody().strength(-26))
    .force(
      "collision",
      forceCollide((dot) => dot.radius + 1),
    )
    .force("x", forceX().strength(0.06))
    .force("y", forceY().strength(0.14))
    .stop()
    .tick(LAYOUT_STEPS);
  return dots;
}
