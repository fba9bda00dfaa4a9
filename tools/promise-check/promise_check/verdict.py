"""Counts of checks and violations for each promise."""

from dataclasses import dataclass, field

PRINTED_VIOLATION_COUNT = 3


@dataclass
class Verdict:
    check_counts: dict[str, int] = field(default_factory=dict)
    violations: dict[str, list[str]] = field(default_factory=dict)
    measurements: dict[str, object] = field(default_factory=dict)
    is_invalid: bool = False

    def check_condition(self, promise: str, condition: bool, template: str, *values: object) -> None:
        self.check_counts[promise] = self.check_counts.get(promise, 0) + 1
        if not condition:
            self.violations.setdefault(promise, []).append(template.format(*values))

    def get_exit_status(self) -> int:
        """Returns 0 for a pass, 1 for a failure and 2 for an invalid run."""
        return 2 if self.is_invalid else int(bool(self.violations))

    def format_text(self) -> str:
        lines = [f"{name}: {value}" for name, value in self.measurements.items()]
        for promise, check_count in sorted(self.check_counts.items()):
            violations = self.violations.get(promise, [])
            lines.append(f"{promise:<16}{check_count:>9} checks{len(violations):>7} violations")
            lines += [f"    {violation[:400]}" for violation in violations[:PRINTED_VIOLATION_COUNT]]
        results = ("PASS", f"FAIL: {', '.join(sorted(self.violations))}", "INVALID: the recorder needs more CPU time")
        lines.append(results[self.get_exit_status()])
        return "\n".join(lines)
