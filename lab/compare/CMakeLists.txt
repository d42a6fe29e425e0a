find_package(Boost REQUIRED)
add_kestrel_module(compare kestrel_lab Boost::headers Threads::Threads)
