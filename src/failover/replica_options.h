#pragma once

#include "replication/replica_options.h"
