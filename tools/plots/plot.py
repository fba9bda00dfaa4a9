"""Draws docs/figures/*.svg from measurements.toml. Requires Python 3.11 and matplotlib."""

import statistics
import tomllib
from pathlib import Path
from typing import TypedDict

import matplotlib
from matplotlib.axes import Axes
from matplotlib.figure import Figure

DATA_FILE = Path(__file__).resolve().with_name("measurements.toml")
OUTPUT_DIRECTORY = DATA_FILE.parents[2] / "docs" / "figures"


class Panel(TypedDict):
    """`series` maps a label to one list of runs per x value; `targets` maps a label to a y value."""

    y_label: str
    series: dict[str, list[list[float]]]
    targets: dict[str, float]


class Plot(TypedDict):
    """One SVG file, whose panels share the x values."""

    title: str
    x_label: str
    x_scale: str
    x_values: list[float]
    panels: list[Panel]


def draw_panel(axes: Axes, plot: Plot, panel: Panel) -> None:
    """Draws every run as a point, and a line through the medians."""
    x_values = plot["x_values"]
    for label, runs_by_x in panel["series"].items():
        (line,) = axes.plot(x_values, [statistics.median(runs) for runs in runs_by_x], label=label)
        for x_value, runs in zip(x_values, runs_by_x, strict=True):
            axes.scatter([x_value] * len(runs), runs, color=line.get_color(), s=14)
    for label, y_value in panel["targets"].items():
        axes.axhline(y_value, color="gray", linestyle="--", linewidth=0.8)
        axes.text(0.01, y_value, label, color="dimgray", va="bottom", transform=axes.get_yaxis_transform())
    axes.set(xlabel=plot["x_label"], ylabel=panel["y_label"], xscale=plot["x_scale"])
    axes.set_ylim(0, axes.get_ylim()[1] * 1.05)
    axes.set_xticks(x_values, [f"{x_value:,}" for x_value in x_values])
    axes.yaxis.set_major_formatter("{x:,.0f}")
    axes.minorticks_off()
    axes.grid(alpha=0.2)
    if len(panel["series"]) > 1:
        axes.legend(loc="lower right")


def write_figures() -> None:
    """Writes one SVG file per table of DATA_FILE. Equal data gives identical files."""
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "nuhaven"})
    plots: dict[str, Plot] = tomllib.loads(DATA_FILE.read_text(encoding="utf-8"))
    for name, plot in plots.items():
        figure = Figure(figsize=(8, 4), layout="constrained")
        figure.suptitle(plot["title"], fontsize=11)
        for index, panel in enumerate(plot["panels"], start=1):
            draw_panel(figure.add_subplot(1, len(plot["panels"]), index), plot, panel)
        figure.savefig(OUTPUT_DIRECTORY / f"{name}.svg", metadata={"Date": None})


if __name__ == "__main__":
    write_figures()
