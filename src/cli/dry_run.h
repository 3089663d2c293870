// --dry-run and the flags of consent, for one set or a fleet.
#pragma once

#include "cli/options.h"
#include "cli/terminal.h"
#include "fleet/runner.h"

namespace underway::cli {

// What a command may need consent for.
inline constexpr unsigned kLosingUniqueness = 1;
inline constexpr unsigned kDroppingUsedIndex = 2;
inline constexpr unsigned kExpiry = 4;
inline constexpr unsigned kMissingField = 8;

void AddDryRun(CLI::App& command, bool& dry_run);
void AddConsents(CLI::App& command, unsigned risks, fleet::Consents& consents);

// Throws if the set would lose something without consent.
void RequireConsents(client::Client& client, const fleet::Intent& intent,
                     const fleet::Consents& consents);
// Prints the cost and the obstacles, and returns whether there is none.
bool DryRun(const SetOptions& options, const fleet::Intent& intent,
            const fleet::Consents& consents);

// Adds costs: [{change, neededBytes, freeBytes, leastSeconds, mostSeconds, removed, updated}].
void AddCosts(bson::Builder& out, const fleet::Survey& survey);
Row CostHeading();
Row CostRow(const fleet::Cost& cost);

}  // namespace underway::cli
