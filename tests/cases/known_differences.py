"""The differences from MongoDB 7.0 that docs/compatibility.md explains, so that new ones stand out.

Each rule takes the command as compact JSON, the case, MongoDB's result and Underway's.
"""

import math
import re
import sys

import random_reports
from bson import Decimal128, json_util


def text(value):
    return json_util.dumps(value, separators=(",", ":"))


def computed(result):
    """The value of an expression's case, or None."""
    first = next(iter(result.get("documents", [])), None)
    return first.get("r") if isinstance(first, dict) else None


def refused(result):
    """The code of the command's error or of its first write error, or None."""
    return result.get("errorCode") or next((e["code"] for e in result.get("writeErrors", [])), None)


def number(value):
    return float(value.to_decimal()) if isinstance(value, Decimal128) else value


def unordered(value):
    if isinstance(value, dict):
        return {name: unordered(value[name]) for name in sorted(value)}
    return [unordered(part) for part in value] if isinstance(value, list) else value


def zone_suffix(command, case, theirs, ours):
    return "$dateToString" in command and computed(theirs) == f"{computed(ours)}Z"


def null_beside_bad_operand(command, case, theirs, ours):
    dated = re.search(r"\$(date|year|month|day|hour|minute|second|milli|week|iso)", command)
    operands = list(case["documents"][0].values())[1:]
    absent = None in operands or len(operands) < command.count('"$f')
    return dated and refused(theirs) and not refused(ours) and (absent or "onError" in command)


def unused_bad_limit(command, case, theirs, ours):
    return "$filter" in command and computed(theirs) == [] and refused(ours)


def huge_decimal_rounded(command, case, theirs, ours):
    rounded = re.search(r"\$(ceil|floor)", command)
    return rounded and computed(theirs) == Decimal128("NaN") and not refused(ours)


def least_int_rounded(command, case, theirs, ours):
    wrapped = isinstance(computed(ours), int) and computed(theirs) == computed(ours) + 2**32
    return "$round" in command and wrapped


def last_digit_or_type(command, case, theirs, ours):
    a, b = number(computed(theirs)), number(computed(ours))
    if not re.search(r"\$(pow|exp|ln|log|sqrt|mod|sum|avg)", command) or None in (a, b):
        return False
    return math.isclose(a, b, rel_tol=1e-15) or (math.isnan(a) and math.isnan(b))


def date_before_1970(command, case, theirs, ours):
    dates = computed(theirs), computed(ours)
    if not re.search(r"\$date(Add|Subtract)", command) or None in dates:
        return False
    return dates[0].year < 1970 and abs((dates[0] - dates[1]).total_seconds()) == 1


def unchanged_rewrite(command, case, theirs, ours):
    return text(theirs) == text(ours | {"nModified": 1})


def equal_id(command, case, theirs, ours):
    return refused(theirs) == 66 and not refused(ours) and number(ours["after"][0]["_id"]) == 0


def empty_document_in_collision(command, case, theirs, ours):
    return refused(ours) == 40176 and ":{}" in command


def positional_among_scalars(command, case, theirs, ours):
    scalar_first = re.search(r'[\[,](\d|"x"|null|\{"\$number)[^\]]*,[\[{]', text(case["documents"]))
    return re.search(r'\.\w\.\$"', command) and scalar_first and not refused(ours)


def missing_zip_default(command, case, theirs, ours):
    return "$zip" in command and "b" not in case["documents"][0] and not refused(ours)


def timestamp_as_text(command, case, theirs, ours):
    return refused(ours) == 16007 and "$timestamp" in text(case["documents"])


def empty_string_replaced(command, case, theirs, ours):
    return "$replaceAll" in command and "not valid BSON" in text(theirs) and not refused(ours)


def match_moved_before_lookup(command, case, theirs, ours):
    return re.search(r'"as":"(\w)\..*\{"\$match":\{"\1\.', command) and not refused(ours)


def slice_in_nested_array(command, case, theirs, ours):
    nested = re.search(r"\[\[|\],\[|[^:],\[", text(case["documents"]))
    return nested and re.search(r'\.\w":\{"\$slice"', command)


def place_of_field_set_again(command, case, theirs, ours):
    staged = case["topic"] == "pipeline" and len(case["command"]["pipeline"]) > 2
    return staged and text(unordered(theirs)) == text(unordered(ours))


def rounded(value):
    if isinstance(value, dict):
        return {name: rounded(part) for name, part in value.items()}
    if isinstance(value, list):
        return [rounded(part) for part in value]
    is_number = isinstance(value, int | float | Decimal128) and not isinstance(value, bool)
    return f"{number(value):.12g}" if is_number else value


def last_digits_in_a_report(command, case, theirs, ours):
    inexact = re.search("stdDev|covariance|expMov|deriv|integral|linear|granular|densify", command)
    return inexact and rounded(theirs) == rounded(ours)


def greatest_of_negatives(command, case, theirs, ours):
    return "$percentile" in command and str(sys.float_info.min) in text(theirs)


def step_of_another_type(command, case, theirs, ours):
    return refused(theirs) == 5876900 and not refused(ours)


def partition_outside_the_bounds(command, case, theirs, ours):
    if case["topic"] != "densify" or refused(ours):
        return False
    spec = case["command"]["pipeline"][1]["$densify"]
    bounds, field = spec["range"]["bounds"], spec["field"]
    if "partitionByFields" not in spec or isinstance(bounds, str):
        return False
    below = any(each[field] < bounds[0] for each in case["documents"] if field in each)
    return below or not any(field in each for each in ours["documents"])


def trace_of_a_value_that_left(command, case, theirs, ours):
    slides = re.search(r"\$(stdDev|covariance|sum).*window", command)
    return slides and str(2**40) in text(case["documents"]) and not refused(ours | theirs)


REPORT_RULES = [
    *[last_digits_in_a_report, greatest_of_negatives, trace_of_a_value_that_left],
    *[step_of_another_type, partition_outside_the_bounds],
]
RULES = [
    *[zone_suffix, null_beside_bad_operand, unused_bad_limit, huge_decimal_rounded],
    *[last_digit_or_type, date_before_1970, unchanged_rewrite, equal_id],
    *[empty_document_in_collision, positional_among_scalars, slice_in_nested_array],
    *[place_of_field_set_again, missing_zip_default, match_moved_before_lookup],
    *[timestamp_as_text, empty_string_replaced, least_int_rounded],
]


def explain(case, theirs, ours):
    """The name of the first rule that covers this difference, or None."""
    command = text(case["command"])
    rules = REPORT_RULES if case["topic"] in random_reports.TOPICS else RULES
    covering = (rule for rule in rules if rule(command, case, theirs, ours))
    return next((rule.__name__.replace("_", " ") for rule in covering), None)
