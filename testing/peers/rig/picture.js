// Draws panels of horizontal bars as SVG, two in a row. A bar is the median of the runs, and a dot is one run.

const [WIDTH, HEIGHT, LEFT, LONGEST] = [450, 135, 162, 260];

export function number(value) {
  return value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });
}

export function picture(panels) {
  const [width, height] = [2 * WIDTH, Math.ceil(panels.length / 2) * HEIGHT + 36];
  return `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 ${width} ${height}" width="${width}" font-family="sans-serif" font-size="13" fill="#222">
<rect width="${width}" height="${height}" fill="white"/>
${panels.map(panel).join("\n")}
<text x="20" y="${height - 14}" fill="#666">A bar is the median of the runs, and a dot is one run. Each system had the same players and the same cores.</text>
</svg>
`;
}

function panel({ title, unit, bars }, index) {
  const scale = LONGEST / Math.max(1, ...bars.flatMap(({ runs }) => runs));
  const x = (value) => (LEFT + value * scale).toFixed(1);
  const bar = ({ name, runs, median }, row) => `<g transform="translate(0 ${44 + 28 * row})">
<text x="20" y="15">${name}</text>
<path d="M${LEFT} 0H${x(median)}v20H${LEFT}z" fill="${name === "Decant" ? "#2b7bba" : "#b4bcc4"}"/>
${runs.map((value) => `<circle cx="${x(value)}" cy="10" r="2.5"/>`).join("")}
<text x="${LEFT - 10}" y="15" text-anchor="end" font-weight="bold">${number(median)} ${unit}</text>
</g>`;
  return `<g transform="translate(${(index % 2) * WIDTH} ${Math.floor(index / 2) * HEIGHT})">
<text x="20" y="30" font-weight="bold">${title}</text>
<path d="M${LEFT} 40v${28 * bars.length}" stroke="#888"/>
${bars.map(bar).join("\n")}
</g>`;
}
