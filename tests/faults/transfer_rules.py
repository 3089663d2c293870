"""What the record must show of transfers."""

from collections import Counter

# A conflict, an aborted transaction, and a snapshot that a member lacks or cannot get.
TRANSACTION_CODES = {112, 251, 239, 246}


def check_transfers(transfers, reports, lasts, report):
    """`lasts` are each member's receipts at the end."""
    if not lasts:
        return
    receipts = lasts[0]["receipts"]
    if any(last["receipts"] != receipts for last in lasts):
        report("lost write", "the members end with different receipts", None)
    if [receipt["number"] for receipt in receipts] != list(range(1, len(receipts) + 1)):
        report("gap", "the receipts' numbers have a gap", None)
    numbers = {receipt["token"]: receipt["number"] for receipt in receipts}
    if len(numbers) < len(receipts):
        report("retry", "a transaction committed twice", None)
    for transfer in transfers:
        if numbers.get(transfer["token"]) != transfer["number"]:
            report("lost write", "a committed transaction has no receipt", transfer)

    balances, done = Counter(), 0
    for read in sorted(reports, key=lambda read: read["number"]):
        for receipt in receipts[done : read["number"]]:
            balances[receipt["ends"][0]] -= receipt["amount"]
            balances[receipt["ends"][1]] += receipt["amount"]
        done = read["number"]
        whole = len(read["balances"]) == lasts[0]["accounts"] and read["receipts"] == done
        if not whole or done > len(receipts) or Counter(read["balances"]) != balances:
            report("isolation", "a snapshot does not add up", read)
        if done < read.get("seen", 0):
            report("stale", "a transaction misses what its session had read", read)
        earlier = (t["number"] for t in transfers if t["end"] < read["start"])
        if read["leader"] and done < max(earlier, default=0):
            report("stale", "a transaction misses one that committed before it", read)
