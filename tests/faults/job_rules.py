"""What the record must show of builds and migrations."""

import math
from collections import defaultdict

from model import DUPLICATE_KEY

WORKING = ("queued", "scan", "merge", "drain")


def check_outcome(outcome, report):
    ends = outcome["ends"].values()
    phases = {end["phase"] for end in ends}
    if len(phases) > 1:
        report("outcome", "the job ended differently on different members", outcome)
    elif phases == {"done"} and outcome.get("twin"):
        report("unique", "a unique index was committed over a duplicate", outcome)
    elif phases == {"aborted"} and any(end.get("ready") for end in ends):
        report("outcome", "an aborted index is ready", outcome)
    elif phases == {"aborted"} and not outcome.get("cancelled"):
        serial = str(outcome["serial"])
        if not outcome.get("twin") and outcome.get("mended") != "late":
            report("outcome", "the job aborted for no reason", outcome)
        elif any(end["code"] != DUPLICATE_KEY or serial not in end["error"] for end in ends):
            report("outcome", "the abort does not name the duplicate", outcome)


class _Shown:
    """What one member has shown of one job since it last lost its progress."""

    def __init__(self):
        self.job = None
        self.durable_phase = 0
        self.durable_documents = 0
        self._scanned = 0  # When the figure last rose. It stands still while work is redone.
        self._scanned_at_checkpoint = 0
        self._checkpoints_in_phase = 0

    def resumes_scan(self, job):
        """Whether one restart has cut short a scan that had a checkpoint with work in it."""
        before = self.job
        scans = before and before["phase"] == job["phase"] == "scan"
        return scans and self.durable_documents and job["resumes"] == before["resumes"] + 1

    def passes_again(self, job):
        """A job that has begun anew would count at least its whole scan as redone."""
        before, phase = self.job, WORKING.index(job["phase"])
        if before is None or job["docsRedone"] - before["docsRedone"] >= before["docsDone"]:
            return False
        scans_again = job["phase"] == "scan" and before["phase"] in ("merge", "drain")
        return scans_again or phase < self.durable_phase

    def gives_up(self, job):
        return self.job is not None and job["docsRedone"] > self.job["docsRedone"]

    def follow(self, job):
        before, self.job = self.job, job
        if before is None or before["phase"] != job["phase"]:
            self._checkpoints_in_phase = 0
        elif (job["checkpointAgeSeconds"] or 1e9) < (before["checkpointAgeSeconds"] or 0):
            self._checkpoints_in_phase += 1
            # A new process's first checkpoint holds nothing that the last one had left unsaved.
            if before["resumes"] == job["resumes"]:
                self.durable_documents = self._scanned_at_checkpoint
                self._scanned_at_checkpoint = self._scanned
        if before and (before["resumes"] != job["resumes"] or job["docsDone"] < before["docsDone"]):
            self._scanned = self._scanned_at_checkpoint = self.durable_documents
        elif before and job["phase"] == "scan" and job["docsDone"] > before["docsDone"]:
            self._scanned = job["docsDone"]
        # The first checkpoint that ends in a phase may have begun before it.
        if self._checkpoints_in_phase >= 2:
            self.durable_phase = max(self.durable_phase, WORKING.index(job["phase"]))


def check_progress(samples, losses, power_cuts, full_disks, extended, report):
    """`losses` has the (start, end) times at which a member's store was replaced, by member.
    After a power cut the figures may go back to the last checkpoint, but the phase may not pass it.
    On a full disk a job may give up its work, if it counts that as redone and no figure falls.
    `extended` has the time at which an index was ordered during a migration, by job. Each member
    then copies that index in a second pass, which redoes nothing.
    Returns how many scans were seen to resume.
    """

    def overlaps(spans, since, until):
        return any(start < until and since < end for start, end in spans)

    shown, seen_at, answered_at = defaultdict(_Shown), {}, defaultdict(float)
    resumed_scans, second_passes = 0, set()
    for sample in sorted(samples, key=lambda sample: sample["start"]):
        host = sample["host"]
        if sample["start"] < answered_at[host]:
            continue  # It may have been answered before the one that was sent first.
        answered_at[host] = sample["end"]
        for job in sample["jobs"]:
            key = (host, job["id"])
            if job["phase"] not in WORKING:
                continue
            since, seen_at[key] = seen_at.get(key, 0), sample["start"]
            if overlaps(losses[host], since, sample["end"]):
                shown.pop(key, None)
                second_passes.discard(key)
            before = shown[key].job
            fell = before and any(job[field] < before[field] for field in ("percent", "docsDone"))
            if fell and not overlaps(power_cuts[host], since, sample["end"]):
                report("progress", f"job {job['id']} fell from {before}", sample)
            has_more = extended.get(job["id"], math.inf) < sample["end"]
            if has_more and key not in second_passes and shown[key].passes_again(job):
                second_passes.add(key)
                shown.pop(key)
            elif shown[key].gives_up(job) and overlaps(full_disks[host], since, sample["end"]):
                second_passes.discard(key)
                shown.pop(key)
            if shown[key].resumes_scan(job):
                resumed_scans += 1
                redone = job["docsRedone"] - before["docsRedone"]
                if redone > job["docsDone"] - shown[key].durable_documents:
                    report("progress", f"job {job['id']} scans again what it had saved", sample)
            if WORKING.index(job["phase"]) < shown[key].durable_phase:
                report("progress", f"job {job['id']} went back past a checkpoint", sample)
                shown.pop(key)
            shown[key].follow(job)
    return resumed_scans
