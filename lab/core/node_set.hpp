#pragma once

#include <boost/dynamic_bitset.hpp>

namespace kestrel::lab {

using NodeSet = boost::dynamic_bitset<>;  // One bit for each node of the scenario.

}  // namespace kestrel::lab
