#pragma once

#include "simulation/simulation.h"

namespace holdfast::testing {

// Runs one of the scenarios of a distributed database.
SimulationResult run_journey_simulation(const SimulationOptions& options);

}  // namespace holdfast::testing
