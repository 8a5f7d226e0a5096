import unittest

from cores import Cores, Needs, Place, turn


class CoresTest(unittest.TestCase):
    def taken(self, cores: Cores, needs: Needs) -> Place:
        place = cores.take(needs)
        assert place
        return place

    def test_no_other_job_runs_on_a_jobs_own_cores(self) -> None:
        cores = Cores(list(range(32)))
        places = [self.taken(cores, needs) for needs in
                  (Needs(9, 1, own=6), Needs(8, 1, own=6), Needs(7, own=8), Needs(6, 4), Needs(5, 4))]
        for place in places:
            others = {core for other in places if other is not place for core in other.own + other.shared}
            self.assertFalse(others & {*place.own})
        self.assertEqual([len(place.own) for place in places], [6, 6, 8, 0, 0])

    def test_a_job_waits_until_its_load_fits(self) -> None:
        cores = Cores(list(range(8)))
        first = self.taken(cores, Needs(9, 5))
        self.taken(cores, Needs(8, 3))
        self.assertIsNone(cores.take(Needs(7, 1)))
        cores.give_back(first)
        self.assertIsNone(cores.take(Needs(7, own=1)))
        self.taken(cores, Needs(7, 5))

    def test_cores_that_the_host_takes_away_carry_less(self) -> None:
        cores = Cores(list(range(8)))
        self.taken(cores, Needs(9, 3))
        self.assertIsNone(cores.take(Needs(8, 3), worth=0.7))
        self.assertIsNotNone(cores.take(Needs(8, 3), worth=0.75))

    def test_a_small_machine_runs_any_job_and_only_one_at_a_time(self) -> None:
        cores = Cores([4, 5])
        for needs in (Needs(9, 1, own=6), Needs(8, own=8), Needs(7, 6), Needs(6, 0.5)):
            place = self.taken(cores, needs)
            self.assertEqual(place.shared or place.own, [4, 5])
            self.assertIsNone(cores.take(Needs(1, 0.5)))
            cores.give_back(place)

    def test_the_longest_go_first_after_those_with_cores_of_their_own(self) -> None:
        order = [Needs(9, own=6), Needs(1, own=6), Needs(20, 1), Needs(2, 8), Needs(30, own=6, last=True)]
        self.assertEqual(sorted(reversed(order), key=turn), order)
